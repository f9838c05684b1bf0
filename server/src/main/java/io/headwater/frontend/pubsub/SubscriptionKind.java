package io.headwater.frontend.pubsub;

/** What a subscription names. Each kind has its own commands and its own names. */
public enum SubscriptionKind {
  CHANNEL(""),
  PATTERN("p"),
  SHARD_CHANNEL("s");

  final String subscribeCommand;
  final String unsubscribeCommand;
  final String messageType;

  SubscriptionKind(String prefix) {
    subscribeCommand = prefix + "subscribe";
    unsubscribeCommand = prefix + "unsubscribe";
    messageType = prefix + "message";
  }
}
