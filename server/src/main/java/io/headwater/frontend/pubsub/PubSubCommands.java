package io.headwater.frontend.pubsub;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.GlobPattern;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.keyspace.KeyValueService;
import io.headwater.record.Key;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/** The publish/subscribe commands. */
public final class PubSubCommands {
  private static final Pattern SUBSCRIBER_COMMANDS =
      Pattern.compile("[ps]?(un)?subscribe|ping|quit|reset");

  /** Bounds the time for which one command occupies an event loop. */
  private static final int MAX_NAME_COUNT = KeyValueService.MAX_OPERATION_KEYS;

  private PubSubCommands() {}

  /** {@code subscriptions} returns those of a session. */
  public static void addCommands(
      ServerCommands table, MessageBroker broker, Function<Session, Subscriptions> subscriptions) {
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      KeyPositions keys =
          kind == SubscriptionKind.SHARD_CHANNEL ? KeyPositions.ALL : KeyPositions.NONE;
      table.addOrderedCommand(
          kind.subscribeCommand,
          -2,
          keys,
          (session, arguments, reply) ->
              subscriptions.apply(session).addNames(kind, parseNames(kind, arguments), reply));
      table.addOrderedCommand(
          kind.unsubscribeCommand,
          -1,
          keys,
          (session, arguments, reply) ->
              subscriptions.apply(session).removeNames(kind, parseNames(kind, arguments), reply));
    }
    ServerCommands.AsyncHandler publisher =
        (session, arguments, request) -> publishMessage(broker, session, arguments, request);
    table.addAsyncCommand("publish", 3, Access.NONE, KeyPositions.NONE, publisher);
    table.addAsyncCommand("spublish", 3, Access.NONE, KeyPositions.FIRST, publisher);
    addChannelQueries(table, broker, "pubsub|", SubscriptionKind.CHANNEL);
    addChannelQueries(table, broker, "pubsub|shard", SubscriptionKind.SHARD_CHANNEL);
    table.addQuery(
        "pubsub|numpat",
        2,
        (_, _, reply) -> reply.writeInteger(broker.getNames(SubscriptionKind.PATTERN).size()));
  }

  public static boolean isPublishCommand(Command command) {
    return command.name().equals("publish") || command.name().equals("spublish");
  }

  /** Fails unless a RESP2 connection that has subscriptions may send {@code command}. */
  public static void requireSubscriberCommand(Command command) {
    if (!SUBSCRIBER_COMMANDS.matcher(command.name()).matches()) {
      throw new CommandException(
          "ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
              .formatted(command.name()));
    }
  }

  private static void addChannelQueries(
      ServerCommands table, MessageBroker broker, String prefix, SubscriptionKind kind) {
    table.addQuery(
        prefix + "channels",
        -2,
        (_, arguments, reply) -> listChannels(broker.getNames(kind), arguments, reply));
    table.addQuery(
        prefix + "numsub",
        -2,
        (_, arguments, reply) -> countSubscribers(broker, kind, arguments, reply));
  }

  private static List<Key> parseNames(SubscriptionKind kind, Arguments arguments) {
    int nameCount = arguments.getCount() - 1;
    if (nameCount > MAX_NAME_COUNT) {
      throw new CommandException(
          "ERR request of %d names exceeds the limit of %d names"
              .formatted(nameCount, MAX_NAME_COUNT));
    }
    List<Key> names = arguments.getRemaining(1).stream().map(Publication::parseChannel).toList();
    switch (kind) {
      case CHANNEL -> {}
      case PATTERN -> names.forEach(name -> GlobPattern.requireValidSize(name.getBytes()));
      case SHARD_CHANNEL -> Invocation.computeCommonSlot(names, Invocation.NO_SLOT);
    }
    return names;
  }

  private static void publishMessage(
      MessageBroker broker, Session session, Arguments arguments, Request request) {
    Publication publication = Publication.parseRequest(arguments);
    Connection connection = session.getConnection();
    IntConsumer onDelivered =
        receiverCount -> {
          request.getReply().writeInteger(receiverCount);
          session.finishRequest(request);
        };
    connection
        .getSequencer()
        .startInOrder(request, () -> broker.publishMessage(connection, publication, onDelivered));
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
      MessageBroker broker, SubscriptionKind kind, Arguments arguments, ReplyWriter reply) {
    reply.writeArrayHeader(2L * (arguments.getCount() - 2));
    for (byte[] channel : arguments.getRemaining(2)) {
      reply.writeBulk(channel);
      reply.writeInteger(broker.countSubscribers(kind, Publication.parseChannel(channel)));
    }
  }
}
