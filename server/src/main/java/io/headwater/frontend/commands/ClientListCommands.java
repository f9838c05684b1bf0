package io.headwater.frontend.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.session.ClientSettings;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * {@code CLIENT INFO}, {@code LIST} and {@code KILL}, which concern the connections of this node.
 */
public final class ClientListCommands {
  private ClientListCommands() {}

  /** {@code sessions} is the live, thread-safe set of all sessions. */
  public static void addCommands(
      ServerCommands table, ServerCommands adminTable, Set<Session> sessions) {
    table.addQuery(
        "client|info", 2, (session, _, reply) -> reply.writeText(formatSession(session)));
    table.addQuery(
        "client|list",
        -2,
        (caller, arguments, reply) ->
            reply.writeText(
                sessions.stream()
                    .filter(parseFilters(caller, arguments, false))
                    .sorted(Comparator.comparingLong(session -> session.getSettings().getId()))
                    .map(ClientListCommands::formatSession)
                    .collect(Collectors.joining())));
    adminTable.addSessionCommand(
        "client|kill",
        -3,
        (caller, arguments, reply) -> killClients(sessions, caller, arguments, reply));
  }

  private static String formatSession(Session session) {
    ClientSettings settings = session.getSettings();
    Connection connection = session.getConnection();
    String flags =
        session.isSubscribed()
            ? "P"
            : connection.hasCloseListener() ? "b" : settings.isReadOnly() ? "r" : "N";
    return "id=%d addr=%s laddr=%s name=%s age=%d flags=%s db=0 user=%s resp=%d lib-name=%s lib-ver=%s\n"
        .formatted(
            settings.getId(),
            connection.getRemoteAddress(),
            connection.getLocalAddress(),
            settings.getName(),
            settings.getAgeSeconds(),
            flags,
            session.getAuthentication().getUserName(),
            settings.isResp3() ? 3 : 2,
            settings.getLibraryName(),
            settings.getLibraryVersion());
  }

  private static void killClients(
      Set<Session> sessions, Session caller, Arguments arguments, ReplyWriter reply) {
    if (arguments.getCount() == 3) {
      if (closeSessions(sessions, caller, parseFilter("addr", arguments, 2)) == 0) {
        throw new CommandException("ERR No such client");
      }
      reply.writeOk();
      return;
    }
    reply.writeInteger(closeSessions(sessions, caller, parseFilters(caller, arguments, true)));
  }

  /** Parses the pairs of a name and a value after the subcommand. */
  private static Predicate<Session> parseFilters(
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
    return skipsCaller
        ? filter.and(session -> session.getSettings().getId() != caller.getSettings().getId())
        : filter;
  }

  private static Predicate<Session> parseFilter(String name, Arguments arguments, int valueIndex) {
    String value = new String(arguments.getBytes(valueIndex), ISO_8859_1);
    return switch (name) {
      case "id" -> {
        long id = arguments.parseLong(valueIndex, 1, "ERR client-id should be greater than 0");
        yield session -> session.getSettings().getId() == id;
      }
      case "maxage" -> {
        long ageSeconds = arguments.parseLong(valueIndex, 1, "ERR maxage should be greater than 0");
        yield session -> session.getSettings().getAgeSeconds() >= ageSeconds;
      }
      case "addr" -> session -> session.getConnection().getRemoteAddress().equals(value);
      case "laddr" -> session -> session.getConnection().getLocalAddress().equals(value);
      case "name" -> session -> session.getSettings().getName().equals(value);
      case "user" -> session -> session.getAuthentication().getUserName().equals(value);
      case "type" ->
          switch (arguments.getKeyword(valueIndex)) {
            case "normal" -> session -> !session.isSubscribed();
            case "pubsub" -> session -> session.isSubscribed();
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
  private static int closeSessions(
      Set<Session> sessions, Session caller, Predicate<Session> filter) {
    List<Session> matches = sessions.stream().filter(filter).toList();
    for (Session session : matches) {
      if (session.getSettings().getId() == caller.getSettings().getId()) {
        session.getConnection().closeAfterReplies();
      } else {
        sessions.remove(session);
        session.getConnection().closeNow();
      }
    }
    return matches.size();
  }
}
