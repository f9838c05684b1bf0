package io.headwater.frontend.connection;

import io.headwater.config.ClientLimits;
import io.headwater.runtime.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the connections of one event loop share.
 *
 * @param readAheadBytes the size of all {@link ReadAheadBuffer}s of the node
 */
public record ConnectionContext(
    ConnectionLoop loop,
    Clock clock,
    ClientLimits limits,
    ClientMetrics metrics,
    AtomicLong readAheadBytes,
    AdmissionControl admissionControl,
    InputAllocator inputAllocator) {
  public ConnectionContext(
      ConnectionLoop loop,
      Clock clock,
      ClientLimits limits,
      ClientMetrics metrics,
      AtomicLong readAheadBytes) {
    this(
        loop, clock, limits, metrics, readAheadBytes, new AdmissionControl(), new InputAllocator());
  }
}
