package io.headwater.replication.state;

/** An operator's request cannot be served in the partition's present state. */
public final class RequestRefusedException extends IllegalStateException {
  private final boolean retryable;

  public RequestRefusedException(String message) {
    this(message, /* retryable= */ false);
  }

  /** {@code retryable} states that the cause may end soon, and that the caller should wait. */
  public RequestRefusedException(String message, boolean retryable) {
    super(message);
    this.retryable = retryable;
  }

  public boolean isRetryable() {
    return retryable;
  }
}
