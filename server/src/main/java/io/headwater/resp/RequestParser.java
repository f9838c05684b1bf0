package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.DumpCommands;
import io.headwater.config.ClientLimits;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An incremental parser of requests. It copies each argument once, into its final array. A request
 * above a limit is rejected at the header that shows it, and its remaining bytes are skipped, so
 * the connection stays usable.
 */
public final class RequestParser {
  static final int MAX_INLINE_BYTES = 64 << 10;

  /** {@code HELLO 3 AUTH user password SETNAME name} is the longest request without a user. */
  static final int MAX_UNAUTHENTICATED_ARGUMENTS = 10;

  static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;

  /** The heap that an argument needs beside its bytes. */
  private static final int ARGUMENT_OVERHEAD_BYTES = 24;

  /** The key and the options beside the largest payload of {@code RESTORE}. */
  private static final int RESTORE_OVERHEAD_BYTES = Key.MAX_BYTES + 1024;

  /** Smaller amounts are charged together with the finished request. */
  private static final int MIN_CHARGE_BYTES = 8 << 10;

  private static final int MAX_HEADER_BYTES = 16;
  private static final int MAX_COMMAND_NAME_BYTES = 32;
  private static final int MAX_REJECTED_ARGUMENT_COUNT = 4;
  private static final long INCOMPLETE = Long.MIN_VALUE;
  private static final byte[][] NO_ARGUMENTS = {};

  /** The account for the arguments of an incomplete request. */
  public interface Memory {
    /** Charges {@code bytes} if they fit. {@code essential} bytes are needed for any progress. */
    boolean tryCharge(long bytes, boolean essential);

    /** Charges {@code bytes} regardless of limits, or releases them if negative. */
    void chargeBytes(long bytes);
  }

  private final ClientLimits limits;
  private final Memory memory;
  private final BooleanSupplier authenticated;

  private int argumentCount;
  private int argumentIndex;
  private byte[][] arguments = NO_ARGUMENTS;

  /** The length of the argument being read, or -1 before its header. */
  private int bulkLength = -1;

  private int bulkOffset;
  private long requestBytes;
  private long chargedBytes;
  private boolean skipping;
  private boolean waitingForMemory;
  private @Nullable Arguments rejectedName;

  public RequestParser(ClientLimits limits, Memory memory, BooleanSupplier authenticated) {
    this.limits = limits;
    this.memory = memory;
    this.authenticated = authenticated;
  }

  /**
   * Consumes {@code input} up to the end of one request and returns it, or null if it needs more
   * input or {@link #isWaitingForMemory}.
   *
   * @throws CommandException if the request exceeds a limit
   * @throws ProtocolException if the input is malformed
   */
  public @Nullable Arguments parseRequest(ByteBuf input) {
    while (argumentCount > 0 || input.isReadable()) {
      if (argumentCount == 0 && input.getByte(input.readerIndex()) != '*') {
        byte[][] inlineArguments = readInline(input);
        if (inlineArguments == null) {
          return null;
        } else if (inlineArguments.length > 0) {
          return new Arguments(inlineArguments);
        }
      } else if (argumentCount == 0) {
        if (!readArrayHeader(input)) {
          return null;
        }
      } else if (!readArgument(input)) {
        return null;
      } else if (++argumentIndex == argumentCount) {
        Arguments request = skipping ? null : new Arguments(arguments);
        argumentCount = 0;
        skipping = false;
        releaseArguments();
        if (request != null) {
          return request;
        }
      }
    }
    return null;
  }

  /** Returns the heap size of the request that {@link #parseRequest} returned last. */
  public long getRequestBytes() {
    return requestBytes;
  }

  public boolean isWaitingForMemory() {
    return waitingForMemory;
  }

  public boolean hasPartialRequest() {
    return argumentCount > 0;
  }

  public boolean hasChargedMemory() {
    return chargedBytes > 0;
  }

  /**
   * Returns the command name of the last rejected request and its first short arguments, or null if
   * the name had not arrived.
   */
  public @Nullable Arguments getRejectedName() {
    return rejectedName;
  }

  /** Skips the rest of the current request, and returns {@code error} for convenience. */
  public CommandException rejectRequest(CommandException error) {
    boolean hasName = argumentIndex > 0 && arguments[0].length <= MAX_COMMAND_NAME_BYTES;
    rejectedName =
        hasName
            ? new Arguments(
                Arrays.stream(arguments, 0, Math.min(argumentIndex, MAX_REJECTED_ARGUMENT_COUNT))
                    .filter(argument -> argument.length <= MIN_CHARGE_BYTES)
                    .toArray(byte[][]::new))
            : null;
    skipping = true;
    waitingForMemory = false;
    releaseArguments();
    return error;
  }

  private void releaseArguments() {
    arguments = NO_ARGUMENTS;
    if (chargedBytes > 0) {
      memory.chargeBytes(-chargedBytes);
      chargedBytes = 0;
    }
  }

  private byte @Nullable [][] readInline(ByteBuf input) {
    int maxBytes = authenticated.getAsBoolean() ? MAX_INLINE_BYTES : MAX_UNAUTHENTICATED_BYTES;
    int length = input.bytesBefore(Math.min(input.readableBytes(), maxBytes), (byte) '\n');
    if (length < 0) {
      if (input.readableBytes() >= maxBytes) {
        throw new ProtocolException("too big inline request");
      }
      return null;
    }
    byte[] line = new byte[length];
    input.readBytes(line).skipBytes(1);
    byte[][] inlineArguments = InlineRequests.splitLine(line);
    requestBytes = length + (long) inlineArguments.length * ARGUMENT_OVERHEAD_BYTES;
    return inlineArguments;
  }

  private boolean readArrayHeader(ByteBuf input) {
    long count = readHeader(input, "invalid multibulk length");
    if (count > 0) {
      argumentCount = (int) count;
      argumentIndex = 0;
      requestBytes = 0;
      if (count > MAX_UNAUTHENTICATED_ARGUMENTS && !authenticated.getAsBoolean()) {
        throw new ProtocolException("unauthenticated multibulk length");
      } else if (count > limits.maxArgumentCount()) {
        throw rejectRequest(
            new CommandException(
                "ERR request of %d arguments exceeds the limit of %d arguments"
                    .formatted(count, limits.maxArgumentCount())));
      }
    }
    return count != INCOMPLETE;
  }

  /** Returns whether the current argument is complete. */
  private boolean readArgument(ByteBuf input) {
    if (bulkLength < 0 && !readBulkHeader(input)) {
      return false;
    }
    int length = Math.min(bulkLength - bulkOffset, input.readableBytes());
    if (skipping) {
      input.skipBytes(length);
    } else if (allocateArgument()) {
      input.readBytes(arguments[argumentIndex], bulkOffset, length);
    } else {
      return false;
    }
    bulkOffset += length;
    if (bulkOffset < bulkLength || input.readableBytes() < 2) {
      return false;
    }
    if (input.readShort() != ('\r' << 8 | '\n')) {
      throw new ProtocolException("invalid CRLF in request");
    }
    bulkLength = -1;
    return true;
  }

  /** Returns whether the next argument is the payload of {@code RESTORE}, or one of its options. */
  private boolean hasRestorePayload() {
    return argumentIndex >= 3 && new Arguments(Arrays.copyOf(arguments, 1)).isKeyword(0, "restore");
  }

  private void checkSizes(long length) {
    boolean restores = hasRestorePayload();
    int maxValueBytes =
        restores && argumentIndex == 3 ? DumpCommands.MAX_PAYLOAD_BYTES : Records.MAX_PAYLOAD_BYTES;
    long maxRequestBytes = limits.maxRequestBytes();
    if (restores && maxRequestBytes == DumpCommands.MAX_PAYLOAD_BYTES) {
      maxRequestBytes += RESTORE_OVERHEAD_BYTES;
    }
    if (length > maxValueBytes) {
      throw rejectRequest(CommandException.createSizeError("value", length, maxValueBytes));
    } else if (requestBytes > maxRequestBytes) {
      throw rejectRequest(
          CommandException.createSizeError("request", requestBytes, maxRequestBytes));
    }
  }

  private boolean readBulkHeader(ByteBuf input) {
    if (!input.isReadable()) {
      return false;
    }
    int type = input.getUnsignedByte(input.readerIndex());
    if (type != '$') {
      throw new ProtocolException("expected '$', got '" + (char) type + "'");
    }
    long length = readHeader(input, "invalid bulk length");
    if (length == INCOMPLETE) {
      return false;
    } else if (length < 0) {
      throw new ProtocolException("invalid bulk length");
    }
    bulkLength = (int) length;
    bulkOffset = 0;
    requestBytes += length + ARGUMENT_OVERHEAD_BYTES;
    if (requestBytes > MAX_UNAUTHENTICATED_BYTES && !authenticated.getAsBoolean()) {
      throw new ProtocolException("unauthenticated bulk length");
    } else if (!skipping
        && (length > Records.MAX_PAYLOAD_BYTES || requestBytes > limits.maxRequestBytes())) {
      checkSizes(length);
    }
    return true;
  }

  private boolean allocateArgument() {
    if (argumentIndex == arguments.length) {
      arguments = Arrays.copyOf(arguments, Math.min(argumentCount, 2 * argumentIndex + 16));
    }
    if (arguments[argumentIndex] == null) {
      if (requestBytes - chargedBytes >= MIN_CHARGE_BYTES) {
        waitingForMemory = !memory.tryCharge(requestBytes - chargedBytes, true);
        if (waitingForMemory) {
          return false;
        }
        chargedBytes = requestBytes;
      }
      arguments[argumentIndex] = new byte[bulkLength];
    }
    return true;
  }

  /** Reads a type byte, an integer and CRLF, or consumes nothing and returns INCOMPLETE. */
  private static long readHeader(ByteBuf input, String errorMessage) {
    int start = input.readerIndex();
    int end = input.writerIndex();
    boolean negative = start + 1 < end && input.getByte(start + 1) == '-';
    int firstDigit = negative ? start + 2 : start + 1;
    long value = 0;
    for (int index = firstDigit; index < end; index++) {
      int next = input.getByte(index);
      if (next == '\r' && index > firstDigit) {
        if (index + 1 == end) {
          break;
        } else if (input.getByte(index + 1) == '\n') {
          input.readerIndex(index + 2);
          return negative ? -value : value;
        }
      }
      value = value * 10 + next - '0';
      if (next < '0'
          || next > '9'
          || value > Integer.MAX_VALUE
          || index - start > MAX_HEADER_BYTES) {
        throw new ProtocolException(errorMessage);
      }
    }
    return INCOMPLETE;
  }
}
