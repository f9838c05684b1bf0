package io.headwater.runtime;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the programming errors that a {@link CompletableFuture} would only store. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  /** Expected failures have exception types of their own, or are about I/O or cancellation. */
  private static final Set<String> UNEXPECTED_PACKAGES = Set.of("java.lang", "java.util");

  private Futures() {}

  /** Ends a {@code chain} of callbacks whose result nobody reads. */
  public static void endChain(CompletableFuture<?> chain) {
    var _ = chain.handle((_, failure) -> failure != null && logIfUnexpected(failure));
  }

  /** Returns a handler for {@link CompletableFuture#exceptionally} that yields {@code value}. */
  public static <T> Function<Throwable, T> returnOnFailure(T value) {
    return failure -> {
      logIfUnexpected(failure);
      return value;
    };
  }

  /** Call this where any {@code failure} becomes a message. Returns whether it was logged. */
  public static boolean logIfUnexpected(Throwable failure) {
    boolean unexpected = isUnexpected(failure);
    if (unexpected) {
      LOGGER.error("an asynchronous step failed unexpectedly", failure);
    }
    return unexpected;
  }

  /** A handler of a failed future adds its own exception as a suppressed one. */
  private static boolean isUnexpected(Throwable failure) {
    for (Throwable suppressed : failure.getSuppressed()) {
      if (isUnexpected(suppressed)) {
        return true;
      }
    }
    return (failure instanceof CompletionException && failure.getCause() != null)
        ? isUnexpected(failure.getCause())
        : UNEXPECTED_PACKAGES.contains(failure.getClass().getPackageName());
  }
}
