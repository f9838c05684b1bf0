package io.headwater.frontend.connection;

/** The error replies that several commands share. */
public final class ClientErrors {
  public static final String READ_ONLY_ERROR =
      "READONLY You can't write against a read only replica. This site is a sink.";
  public static final String MEMORY_ERROR =
      "TRYAGAIN The node's memory for client requests and replies is exhausted";
  public static final String LOADING_ERROR =
      "LOADING The site lacks its data; see `headwater status`";
  public static final String CLOSING_ERROR =
      "TRYAGAIN The command did not take effect: the connection is closing";
  public static final String STALL_ERROR =
      "TRYAGAIN The slot's partition is stalled: its earlier writes have not completed";
  public static final String READ_TIMEOUT_ERROR = "ERR timeout: the node is overloaded or stalled";
  public static final String WRITE_TIMEOUT_ERROR =
      "ERR unknown outcome: the node is overloaded or stalled, and the write may or may not take effect";
  public static final String ORDER_ERROR =
      "TRYAGAIN The command did not run, and a later one for the same slot may have";

  /** Client libraries would repeat the command after {@code TRYAGAIN}, behind the later one. */
  public static final String OVERTAKEN_ERROR =
      "ERR the command did not run, and a later command for the same slot may have";

  private ClientErrors() {}
}
