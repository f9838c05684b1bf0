package io.headwater.link;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What one site tells another about one key. The message that carries it gives its position.
 *
 * <p>In the real-time stream, {@code version} is consecutive, {@code checksum} is empty, and {@code
 * key} is null if the receiver can find it by {@code baseVersion}. During fullsync, streamed
 * versions skip numbers and deltas have a {@code baseVersion} and a {@code checksum}. Repairs come
 * in key order, with unordered versions.
 *
 * @param key null if the receiver can infer it
 * @param baseVersion the key's previous version; null if the receiver can infer it or does not need
 *     it
 * @param checksum 32 bits of the resulting record's hash
 * @param payload the record for {@code PUT}, a delta for {@code DELTA}, and otherwise empty
 * @param transactional whether a write of several keys that the receiver may lack changed the key
 */
public record Statement(
    Kind kind,
    @Nullable Key key,
    Version version,
    @Nullable Version baseVersion,
    OptionalInt checksum,
    byte[] payload,
    boolean transactional) {

  /** Creates a statement that is not transactional. */
  public Statement(
      Kind kind,
      @Nullable Key key,
      Version version,
      @Nullable Version baseVersion,
      OptionalInt checksum,
      byte[] payload) {
    this(kind, key, version, baseVersion, checksum, payload, false);
  }

  /** What a statement says about its key. */
  public enum Kind {
    PUT,
    DELTA,
    DELETE,
    /** Only names the key; the versions are {@link Version#ZERO}. */
    NAME
  }

  public Statement withTransactional(boolean newTransactional) {
    return newTransactional == transactional
        ? this
        : new Statement(kind, key, version, baseVersion, checksum, payload, newTransactional);
  }

  /** Returns the approximate uncompressed size, for flow control. */
  public int estimateBytes() {
    return 16 + (key == null ? 0 : key.getBytes().length) + payload.length;
  }
}
