package io.headwater.replication.state;

/** An operator's request cannot be served in the partition's present state. */
public final class RequestRefusedException extends IllegalStateException {
  public RequestRefusedException(String message) {
    super(message);
  }
}
