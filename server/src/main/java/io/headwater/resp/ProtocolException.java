package io.headwater.resp;

/** Input after which the start of the next request cannot be found. It ends the connection. */
public final class ProtocolException extends RuntimeException {
  ProtocolException(String cause) {
    super("ERR Protocol error: " + cause, null, false, false);
  }
}
