package io.headwater.cluster.model;

import java.util.concurrent.CompletionException;

/** An operator's request failed for a reason that the message explains to the operator. */
public final class OperationException extends RuntimeException {
  /** Who has to act. */
  public enum Kind {
    /** An option is missing or has an invalid value. */
    INVALID_REQUEST,
    /** The site's state does not permit the operation. */
    REFUSED,
    /** Nodes or sites did not answer in time; the request may be repeated. */
    UNAVAILABLE
  }

  private final Kind kind;

  public OperationException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the exception that a future's {@code failure} wraps. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
