package io.headwater.client;

import io.headwater.client.Reply.ServerError;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses RESP2 replies incrementally into the values that {@link Reply} describes. */
final class ReplyDecoder extends ByteToMessageDecoder {
  private static final int MAX_LINE_BYTES = 1 << 20;
  private static final int MAX_LENGTH = 512 << 20;
  private static final int MAX_INITIAL_CAPACITY = 1024;

  interface Listener {
    void onReply(@Nullable Object value);
  }

  private record PartialArray(List<@Nullable Object> elements, int expectedCount) {}

  private final ArrayDeque<PartialArray> openArrays = new ArrayDeque<>();
  private final Listener listener;

  ReplyDecoder(Listener listener) {
    this.listener = listener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    boolean complete = true;
    while (complete && input.isReadable()) {
      complete = decodeElement(input);
    }
  }

  /** Consumes one scalar or array header, or returns false if {@code input} ends within it. */
  private boolean decodeElement(ByteBuf input) {
    int start = input.readerIndex();
    int lineFeed = input.indexOf(start, input.writerIndex(), (byte) '\n');
    if (lineFeed < 0) {
      if (input.readableBytes() > MAX_LINE_BYTES) {
        throw new CorruptedFrameException("reply line exceeds " + MAX_LINE_BYTES + " bytes");
      }
      return false;
    }
    byte type = input.getByte(start);
    int lineEnd = lineFeed - 1;
    int end = lineFeed + 1;
    Object value = null;
    switch (type) {
      case '+' -> value = readText(input, start + 1, lineEnd);
      case '-' -> value = new ServerError(readText(input, start + 1, lineEnd));
      case ':' -> value = Long.parseLong(readText(input, start + 1, lineEnd));
      case '$' -> {
        int length = readLength(input, start + 1, lineEnd);
        if (length >= 0) {
          if (input.writerIndex() - end < length + 2) {
            return false;
          }
          byte[] bytes = new byte[length];
          input.getBytes(end, bytes);
          value = bytes;
          end += length + 2;
        }
      }
      case '*' -> {
        int count = readLength(input, start + 1, lineEnd);
        if (count > 0) {
          input.readerIndex(end);
          openArrays.push(
              new PartialArray(new ArrayList<>(Math.min(count, MAX_INITIAL_CAPACITY)), count));
          return true;
        }
        value = count == 0 ? List.of() : null;
      }
      default -> throw new CorruptedFrameException("unknown RESP2 type byte " + type);
    }
    input.readerIndex(end);
    completeElement(value);
    return true;
  }

  private void completeElement(@Nullable Object value) {
    for (PartialArray array = openArrays.peek(); array != null; array = openArrays.peek()) {
      array.elements().add(value);
      if (array.elements().size() < array.expectedCount()) {
        return;
      }
      value = openArrays.pop().elements();
    }
    listener.onReply(value);
  }

  private static String readText(ByteBuf input, int start, int end) {
    return input.toString(start, end - start, StandardCharsets.UTF_8);
  }

  private static int readLength(ByteBuf input, int start, int end) {
    if (input.getByte(start) == '-') {
      return -1;
    }
    long length = 0;
    for (int index = start; index < end; index++) {
      int digit = input.getByte(index) - '0';
      length = length * 10 + digit;
      if (digit < 0 || digit > 9 || length > MAX_LENGTH) {
        throw new CorruptedFrameException("invalid reply length " + readText(input, start, end));
      }
    }
    return (int) length;
  }
}
