package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.GlobPattern;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.record.Key;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/** The publish/subscribe commands. */
final class PubSubCommands {
  private static final Pattern SUBSCRIBER_COMMANDS =
      Pattern.compile("[ps]?(un)?subscribe|ping|quit|reset");

  private PubSubCommands() {}

  static void addCommands(ServerCommands table) {
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      KeyPositions keys =
          kind == SubscriptionKind.SHARD_CHANNEL ? KeyPositions.ALL : KeyPositions.NONE;
      table.addOrderedCommand(
          kind.subscribeCommand,
          -2,
          keys,
          (session, arguments, reply) ->
              session.subscriptions.addNames(kind, parseNames(kind, arguments), reply));
      table.addOrderedCommand(
          kind.unsubscribeCommand,
          -1,
          keys,
          (session, arguments, reply) ->
              session.subscriptions.removeNames(kind, parseNames(kind, arguments), reply));
    }
    table.addAsyncCommand(
        "publish", 3, Access.NONE, KeyPositions.NONE, PubSubCommands::publishMessage);
    table.addAsyncCommand(
        "spublish", 3, Access.NONE, KeyPositions.FIRST, PubSubCommands::publishMessage);
    addChannelQueries(table, "pubsub|", SubscriptionKind.CHANNEL);
    addChannelQueries(table, "pubsub|shard", SubscriptionKind.SHARD_CHANNEL);
    table.addQuery(
        "pubsub|numpat",
        2,
        (session, _, reply) ->
            reply.writeInteger(
                session.server.broker.getSubscribers(SubscriptionKind.PATTERN).size()));
  }

  static boolean isPublishCommand(Command command) {
    return command.name().equals("publish") || command.name().equals("spublish");
  }

  /** Fails unless a RESP2 connection that has subscriptions may send {@code command}. */
  static void requireSubscriberCommand(Command command) {
    if (!SUBSCRIBER_COMMANDS.matcher(command.name()).matches()) {
      throw new CommandException(
          "ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
              .formatted(command.name()));
    }
  }

  private static void addChannelQueries(
      ServerCommands table, String prefix, SubscriptionKind kind) {
    table.addQuery(
        prefix + "channels",
        -2,
        (session, arguments, reply) ->
            listChannels(session.server.broker.getSubscribers(kind).keySet(), arguments, reply));
    table.addQuery(
        prefix + "numsub",
        -2,
        (session, arguments, reply) ->
            countSubscribers(session.server.broker.getSubscribers(kind), arguments, reply));
  }

  private static List<Key> parseNames(SubscriptionKind kind, Arguments arguments) {
    List<Key> names = arguments.getRemaining(1).stream().map(Publication::parseChannel).toList();
    switch (kind) {
      case CHANNEL -> {}
      case PATTERN -> names.forEach(name -> GlobPattern.requireValidSize(name.getBytes()));
      case SHARD_CHANNEL -> Invocation.computeCommonSlot(names, Invocation.NO_SLOT);
    }
    return names;
  }

  private static void publishMessage(Session session, Arguments arguments, Request request) {
    Publication publication = Publication.parseRequest(arguments);
    Connection connection = session.connection;
    IntConsumer onDelivered =
        receiverCount -> {
          request.reply.writeInteger(receiverCount);
          connection.finishRequest(request);
        };
    connection.startInOrder(request, () -> connection.publishMessage(publication, onDelivered));
  }

  private static void listChannels(Set<Key> channels, Arguments arguments, ReplyWriter reply) {
    arguments.requireAtMost(3);
    var pattern =
        new GlobPattern(arguments.getCount() == 3 ? arguments.getBytes(2) : new byte[] {'*'});
    List<byte[]> names = channels.stream().map(Key::getBytes).filter(pattern::matchesText).toList();
    reply.writeArrayHeader(names.size());
    names.forEach(reply::writeBulk);
  }

  private static void countSubscribers(
      Map<Key, Set<Subscriptions>> subscribers, Arguments arguments, ReplyWriter reply) {
    reply.writeArrayHeader(2L * (arguments.getCount() - 2));
    for (byte[] channel : arguments.getRemaining(2)) {
      reply.writeBulk(channel);
      reply.writeInteger(
          subscribers.getOrDefault(Publication.parseChannel(channel), Set.of()).size());
    }
  }
}
