package io.headwater.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import java.util.List;
import java.util.function.Predicate;

/** {@code CLIENT KILL}, which closes connections of this node. */
final class ClientKillCommand {
  private ClientKillCommand() {}

  static void addCommands(ServerCommands table) {
    table.addSessionCommand("client|kill", -3, ClientKillCommand::runCommand);
  }

  private static void runCommand(Session caller, Arguments arguments, ReplyWriter reply) {
    if (arguments.getCount() == 3) {
      if (closeSessions(caller, parseFilter("addr", arguments, 2)) == 0) {
        throw new CommandException("ERR No such client");
      }
      reply.writeOk();
      return;
    }
    reply.writeInteger(closeSessions(caller, parseFilters(caller, arguments, true)));
  }

  /** Parses the pairs of a name and a value after the subcommand, also for {@code CLIENT LIST}. */
  static Predicate<Session> parseFilters(
      Session caller, Arguments arguments, boolean skipsCallerByDefault) {
    Predicate<Session> filter = _ -> true;
    boolean skipsCaller = skipsCallerByDefault;
    for (int index = 2; index < arguments.getCount(); index += 2) {
      if (arguments.isKeyword(index, "skipme")
          && arguments.getKeyword(index + 1).matches("yes|no")) {
        skipsCaller = arguments.isKeyword(index + 1, "yes");
      } else {
        filter = filter.and(parseFilter(arguments.getKeyword(index), arguments, index + 1));
      }
    }
    return skipsCaller ? filter.and(session -> session.id != caller.id) : filter;
  }

  private static Predicate<Session> parseFilter(String name, Arguments arguments, int valueIndex) {
    String value = new String(arguments.getBytes(valueIndex), ISO_8859_1);
    return switch (name) {
      case "id" -> {
        long id = arguments.parseLong(valueIndex, 1, "ERR client-id should be greater than 0");
        yield session -> session.id == id;
      }
      case "maxage" -> {
        long ageSeconds = arguments.parseLong(valueIndex, 1, "ERR maxage should be greater than 0");
        yield session -> session.getAgeSeconds() >= ageSeconds;
      }
      case "addr" ->
          session ->
              ConnectionCommands.formatAddress(session.connection.channel.remoteAddress())
                  .equals(value);
      case "laddr" ->
          session ->
              ConnectionCommands.formatAddress(session.connection.channel.localAddress())
                  .equals(value);
      case "name" -> session -> session.name.equals(value);
      case "user" -> session -> session.authentication.getUserName().equals(value);
      case "type" ->
          switch (arguments.getKeyword(valueIndex)) {
            case "normal" -> session -> !session.subscriptions.isSubscribed();
            case "pubsub" -> session -> session.subscriptions.isSubscribed();
            // Replication does not use the client port.
            case "master", "primary", "slave", "replica" -> _ -> false;
            default ->
                throw new CommandException(
                    "ERR Unknown client type '" + arguments.getExcerpt(valueIndex) + "'");
          };
      default -> throw CommandException.createSyntaxError();
    };
  }

  /** Returns the number of sessions that match {@code filter}. */
  private static int closeSessions(Session caller, Predicate<Session> filter) {
    List<Session> sessions = caller.server.sessions.stream().filter(filter).toList();
    for (Session session : sessions) {
      if (session.id == caller.id) {
        session.connection.closeAfterReplies();
      } else {
        caller.server.sessions.remove(session);
        var _ = session.connection.channel.close();
      }
    }
    return sessions.size();
  }
}
