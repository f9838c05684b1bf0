package io.headwater.replication;

/** An operator's request cannot be served in the partition's present state. */
final class RequestRefusedException extends IllegalStateException {
  RequestRefusedException(String message) {
    super(message);
  }
}
