package io.headwater.frontend.dispatch;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.connection.RequestSequencer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Hashes the keys of large requests on a thread of its own, because that would delay an event loop.
 * Each connection has at most one in the queue. Thread-safe.
 */
public final class KeyPreparer implements AutoCloseable {
  /** The keys of a request of this size and count take over a millisecond to hash. */
  private static final int MIN_REQUEST_BYTES = 1 << 20;

  private static final int MIN_ARGUMENT_COUNT = 16;

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("request-keys").daemon().factory());

  public static boolean needsPreparation(Request request, Command command, Arguments arguments) {
    return request.getArgumentBytes() >= MIN_REQUEST_BYTES
        && arguments.getCount() >= MIN_ARGUMENT_COUNT
        && command.keys().isVariable();
  }

  /**
   * Then runs {@code continuation} on the event loop, unless {@code connection} has closed. It
   * parses no request meanwhile.
   */
  public void prepareKeys(
      Connection connection,
      Request request,
      Command command,
      Arguments arguments,
      Runnable continuation) {
    RequestSequencer sequencer = connection.getSequencer();
    Runnable resumeParsing = sequencer.suspendParsing(request);
    sequencer.addSubmittedWork(1);
    var _ =
        CompletableFuture.runAsync(() -> arguments.prepareKeys(command.keys()), executor)
            .thenRunAsync(
                () -> {
                  resumeParsing.run();
                  if (connection.isOpen()) {
                    continuation.run();
                  }
                },
                connection.getScheduler())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    connection.closeAfterFailure(failure);
                  }
                  sequencer.addSubmittedWork(-1);
                },
                connection.getScheduler());
  }

  /** Returns the executor of the thread, which tests occupy. */
  public ThreadPoolExecutor getExecutor() {
    return executor;
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
