package io.headwater.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.Numbers;
import io.headwater.command.ReplyWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The functions of the {@code redis} table. */
final class RedisLibrary {
  static final List<HostFunction> FUNCTIONS =
      List.of(
          defineFunction("call", (execution, stack) -> callCommand(execution, stack, true)),
          defineFunction("pcall", (execution, stack) -> callCommand(execution, stack, false)),
          defineFunction("error_reply", (_, stack) -> createLineReply(stack, true)),
          defineFunction("status_reply", (_, stack) -> createLineReply(stack, false)),
          defineFunction("sha1hex", (_, stack) -> computeDigest(stack)),
          defineFunction("setresp", RedisLibrary::setProtocol),
          defineFunction("log", (_, stack) -> logMessage(stack)));

  private static final Logger LOGGER = LoggerFactory.getLogger(RedisLibrary.class);
  private static final int MAX_LOG_MESSAGE_LENGTH = 1024;

  private RedisLibrary() {}

  private static HostFunction defineFunction(String name, HostFunction.Body body) {
    return new HostFunction("redis", name, body);
  }

  private static int callCommand(Execution execution, LuaStack stack, boolean raisesErrors) {
    ReplyWriter reply = new ReplyWriter(execution.resp3);
    Arguments arguments = readArguments(stack, reply);
    if (arguments != null) {
      execution.commandRunner.runCommand(arguments, reply);
    }
    stack.setTop(0);
    Replies.pushReply(execution, stack, reply);
    if (raisesErrors && reply.isError()) {
      throw new LuaException();
    }
    return 1;
  }

  /** Returns the arguments of a command, or null after writing an error to {@code reply}. */
  private static @Nullable Arguments readArguments(LuaStack stack, ReplyWriter reply) {
    byte[][] values = new byte[stack.getTop()][];
    if (values.length == 0) {
      reply.setError("ERR Please specify at least one argument for this call");
      return null;
    }
    long totalBytes = 0;
    for (int index = 0; index < values.length; index++) {
      LuaType type = stack.getType(index + 1);
      if (!type.isConvertibleToString()) {
        reply.setError("ERR Command arguments must be strings or integers");
        return null;
      }
      values[index] =
          type == LuaType.NUMBER
              ? Numbers.formatDouble(stack.getNumber(index + 1)).getBytes(ISO_8859_1)
              : stack.getBytes(index + 1);
      totalBytes += values[index].length;
      if (totalBytes > StringOutput.MAX_BYTES) {
        throw CommandException.createSizeError("request", totalBytes, StringOutput.MAX_BYTES);
      }
    }
    return new Arguments(values);
  }

  private static int createLineReply(LuaStack stack, boolean error) {
    if (stack.getTop() != 1 || stack.getType(1) != LuaType.STRING) {
      pushError(stack, "ERR wrong number or type of arguments");
    } else if (error) {
      String text = stack.getText(1, Replies.MAX_LINE_LENGTH);
      String message = text.startsWith("-") ? text.substring(1) : text;
      pushError(stack, message.contains(" ") ? message : "ERR " + message);
    } else {
      Replies.pushWrapper(stack, "ok", () -> stack.pushCopy(1));
    }
    return 1;
  }

  private static int computeDigest(LuaStack stack) {
    requireArguments(stack, stack.getTop() == 1, "ERR wrong number of arguments");
    boolean convertible = stack.getType(1).isConvertibleToString();
    stack.pushText(Script.computeDigest(convertible ? stack.getBytes(1) : new byte[0]));
    return 1;
  }

  private static int setProtocol(Execution execution, LuaStack stack) {
    double version = stack.getNumber(1);
    requireArguments(stack, version == 2 || version == 3, "ERR RESP version must be 2 or 3.");
    execution.resp3 = version == 3;
    return 0;
  }

  /** Uses the debug level for every message, so that clients cannot fill the log by default. */
  private static int logMessage(LuaStack stack) {
    int argumentCount = stack.getTop();
    requireArguments(stack, argumentCount >= 2, "ERR server.log() requires two arguments or more.");
    if (LOGGER.isDebugEnabled()) {
      StringBuilder message = new StringBuilder();
      for (int index = 2; index <= argumentCount; index++) {
        int remainingLength = MAX_LOG_MESSAGE_LENGTH - message.length();
        if (remainingLength > 0 && stack.getType(index).isConvertibleToString()) {
          message.append(' ').append(stack.getText(index, remainingLength));
        }
      }
      LOGGER.debug("script message:{}", message.toString().replaceAll("\\P{Print}", "?"));
    }
    return 0;
  }

  private static void requireArguments(LuaStack stack, boolean valid, String errorMessage) {
    if (!valid) {
      pushError(stack, errorMessage);
      throw new LuaException();
    }
  }

  private static void pushError(LuaStack stack, String message) {
    Replies.pushWrapper(stack, "err", () -> stack.pushText(message));
  }
}
