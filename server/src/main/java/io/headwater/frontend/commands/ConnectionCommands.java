package io.headwater.frontend.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.keyspace.KeyValueService;

/** Commands that read or change the state of a connection. */
public final class ConnectionCommands {
  private static final int MAX_NAME_BYTES = 256;
  private static final String NAME_ERROR =
      "ERR Client names cannot contain spaces, newlines or special characters.";

  private ConnectionCommands() {}

  public static void addCommands(ServerCommands table, KeyValueService service) {
    table.addQuery(
        "ping", -1, (session, arguments, reply) -> replyToPing(service, session, arguments, reply));
    table.addQuery("echo", 2, (_, arguments, reply) -> reply.writeBulk(arguments.getBytes(1)));
    table.addQuery("select", 2, ConnectionCommands::selectDatabase);
    // Slots never migrate between partitions, so there is no state for ASKING to change.
    table.addQuery("asking", 1, (_, _, reply) -> reply.writeOk());
    table.addSessionCommand(
        "readonly", 1, (session, _, reply) -> setReadOnly(session, true, reply));
    table.addSessionCommand(
        "readwrite", 1, (session, _, reply) -> setReadOnly(session, false, reply));
    table.addSessionCommand("hello", -1, ConnectionCommands::negotiateProtocol);
    table.addSessionCommand("auth", -2, ConnectionCommands::authenticateUser);
    table.addSessionCommand("reset", 1, ConnectionCommands::resetSession);
    table.addSessionCommand("quit", -1, ConnectionCommands::closeConnection);
    table.addQuery(
        "client|id", 2, (session, _, reply) -> reply.writeInteger(session.getSettings().getId()));

    table.addQuery("client|getname", 2, ConnectionCommands::getName);
    table.addSessionCommand("client|setname", 3, ConnectionCommands::setName);
    table.addSessionCommand("client|setinfo", 4, ConnectionCommands::setLibrary);
  }

  private static void replyToPing(
      KeyValueService service, Session session, Arguments arguments, ReplyWriter reply) {
    if (session.isInSubscriberMode() && arguments.getCount() <= 2) {
      reply.writeArrayHeader(2);
      reply.writeBulk("pong");
      reply.writeBulk(arguments.getCount() == 1 ? new byte[0] : arguments.getBytes(1));
      return;
    }
    if (arguments.getCount() <= 2 && !session.isSubscribed() && service.isLoading()) {
      throw new CommandException(ClientErrors.LOADING_ERROR);
    }
    switch (arguments.getCount()) {
      case 1 -> reply.writeStatus("PONG");
      case 2 -> reply.writeBulk(arguments.getBytes(1));
      default -> throw CommandException.createArityError("ping");
    }
  }

  private static void selectDatabase(Session session, Arguments arguments, ReplyWriter reply) {
    if (arguments.parseLong(1) != 0) {
      throw new CommandException("ERR DB index is out of range");
    }
    reply.writeOk();
  }

  private static void setReadOnly(Session session, boolean readOnly, ReplyWriter reply) {
    session.getSettings().setReadOnly(readOnly);
    reply.writeOk();
  }

  private static void negotiateProtocol(Session session, Arguments arguments, ReplyWriter reply) {
    long version = session.getSettings().isResp3() ? 3 : 2;
    if (arguments.getCount() > 1) {
      version =
          arguments.parseLong(
              1, Long.MIN_VALUE, "ERR Protocol version is not an integer or out of range");
    }
    if (version != 2 && version != 3) {
      throw new CommandException("NOPROTO unsupported protocol version");
    }
    String name = session.getSettings().getName();
    for (int index = 2; index < arguments.getCount(); index++) {
      if (arguments.isKeyword(index, "auth") && index + 2 < arguments.getCount()) {
        session
            .getAuthentication()
            .authenticateUser(arguments.getExcerpt(index + 1), arguments.getBytes(index + 2));
        index += 2;
      } else if (arguments.isKeyword(index, "setname") && index + 1 < arguments.getCount()) {
        name = parseName(arguments, ++index, NAME_ERROR);
      } else {
        throw new CommandException(
            "ERR Syntax error in HELLO option '" + arguments.getExcerpt(index) + "'");
      }
    }
    if (!session.getAuthentication().isAuthenticated()) {
      throw new CommandException(
          "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO"
              + " <proto> AUTH <user> <pass> option can be used to authenticate the client and"
              + " select the RESP protocol version at the same time");
    }
    session.getSettings().setName(name);
    session.getSettings().setResp3(version == 3);
    ReplyWriter greeting = new ReplyWriter(session.getSettings().isResp3());
    greeting.writeMapHeader(7);
    greeting.writeEntry("server", "headwater");
    greeting.writeEntry("version", InfoCommands.COMPATIBLE_VERSION);
    greeting.writeEntry("proto", version);
    greeting.writeEntry("id", session.getSettings().getId());
    greeting.writeEntry("mode", "cluster");
    greeting.writeEntry("role", "master");
    greeting.writeBulk("modules");
    greeting.writeArrayHeader(0);
    reply.writeReply(greeting);
  }

  private static void authenticateUser(Session session, Arguments arguments, ReplyWriter reply) {
    if (arguments.getCount() > 3) {
      throw CommandException.createSyntaxError();
    }
    session
        .getAuthentication()
        .authenticateUser(
            arguments.getCount() == 3 ? arguments.getExcerpt(1) : null,
            arguments.getBytes(arguments.getCount() - 1));
    reply.writeOk();
  }

  private static void resetSession(Session session, Arguments arguments, ReplyWriter reply) {
    session.resetSession();
    reply.writeStatus("RESET");
  }

  private static void closeConnection(Session session, Arguments arguments, ReplyWriter reply) {
    session.getConnection().closeAfterReplies();
    reply.writeOk();
  }

  private static void getName(Session session, Arguments arguments, ReplyWriter reply) {
    reply.writeBulk(
        session.getSettings().getName().isEmpty()
            ? null
            : session.getSettings().getName().getBytes(ISO_8859_1));
  }

  private static void setName(Session session, Arguments arguments, ReplyWriter reply) {
    session.getSettings().setName(parseName(arguments, 2, NAME_ERROR));
    reply.writeOk();
  }

  private static void setLibrary(Session session, Arguments arguments, ReplyWriter reply) {
    String attribute = arguments.getExcerpt(2);
    String error = "ERR " + attribute + " cannot contain spaces, newlines or special characters.";
    switch (arguments.getKeyword(2)) {
      case "lib-name" -> session.getSettings().setLibraryName(parseName(arguments, 3, error));
      case "lib-ver" -> session.getSettings().setLibraryVersion(parseName(arguments, 3, error));
      default -> throw new CommandException("ERR Unrecognized option '" + attribute + "'");
    }
    reply.writeOk();
  }

  private static String parseName(Arguments arguments, int index, String errorMessage) {
    byte[] bytes = arguments.getBytes(index);
    if (bytes.length > MAX_NAME_BYTES) {
      throw CommandException.createSizeError("name", bytes.length, MAX_NAME_BYTES);
    }
    String name = new String(bytes, ISO_8859_1);
    if (!name.chars().allMatch(character -> character > ' ' && character <= '~')) {
      throw new CommandException(errorMessage);
    }
    return name;
  }
}
