package io.headwater.forwarding;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.command.Arguments;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.delta.Deltas;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** At the source, the tasks of a {@link ForwardMessage.Request} and the replies of one run. */
final class DecodedBatch implements TaskBatch {
  private static final class BaseChangedException extends RuntimeException {
    BaseChangedException() {
      super(null, null, false, false);
    }
  }

  private final ForwardMessage.Request request;
  private final Keyspace bases;
  private final ByteReader body;
  private final List<Task> tasks = new ArrayList<>();
  private final List<ReplyWriter> replies = new ArrayList<>();
  private int nextValueIndex;
  private long replyBytes;
  private int requiredReplyBytes;

  private DecodedBatch(ForwardMessage.Request request, Keyspace bases) {
    this.request = request;
    this.bases = bases;
    this.body = new ByteReader(request.body());
  }

  /** Returns null if {@code bases} lacks the base of a delta of {@code request}. */
  static @Nullable DecodedBatch decodeRequest(
      ForwardMessage.Request request, Keyspace bases, Function<Arguments, Task> taskFactory) {
    var batch = new DecodedBatch(request, bases);
    try {
      for (int count = batch.body.readVarintAsInt(); count > 0; count--) {
        batch.replies.add(new ReplyWriter(batch.body.readBoolean()));
        batch.tasks.add(TaskCodec.readTask(batch.body, taskFactory, batch::readArgument));
      }
      return batch;
    } catch (BaseChangedException _) {
      return null;
    }
  }

  @Override
  public List<Key> getKeys() {
    return request.keys();
  }

  @Override
  public boolean containsScript() {
    return request.containsScript();
  }

  @Override
  public int getTaskCount() {
    return tasks.size();
  }

  @Override
  public Task getTask(int index) {
    return tasks.get(index);
  }

  @Override
  public ReplyWriter getReply(int index) {
    return replies.get(index);
  }

  @Override
  public boolean tryChargeReply(int index) {
    int byteCount = getReply(index).getLength() + getReply(index).getPublicationBytes();
    replyBytes += byteCount;
    if (replyBytes > request.maxReplyBytes()) {
      requiredReplyBytes = byteCount;
    }
    return requiredReplyBytes == 0;
  }

  /** See {@link ForwardedBatch#onSuccess}. */
  int getRequiredReplyBytes() {
    return requiredReplyBytes;
  }

  private byte[] readArgument() {
    return switch (body.readEnum(RequestEncoder.Encoding.values())) {
      case INLINE -> body.readSizedBytes();
      case KEY -> readKey().getBytes();
      case VALUE -> readValue();
      case REPEATED_VALUE -> getElement(request.values(), body.readVarintAsInt()).payload();
      case DELTA -> readDelta();
    };
  }

  private byte[] readDelta() {
    byte[] base = bases.getRecord(readKey());
    if (base == null || RequestEncoder.computeBaseHash(base) != body.readLong()) {
      throw new BaseChangedException();
    }
    RequestBudget.getCurrent().reserveBytes(2L * base.length);
    byte[] record = Deltas.applyDelta(base, readValue());
    return Arrays.copyOfRange(record, Records.getPayloadOffset(record), record.length);
  }

  private Key readKey() {
    return getElement(request.keys(), body.readVarintAsInt());
  }

  private byte[] readValue() {
    return getElement(request.values(), nextValueIndex++).payload();
  }

  private static <T> T getElement(List<T> elements, int index) {
    if (index >= elements.size()) {
      throw new MalformedDataException(
          "forwarded argument has index=%d; expected less than %d"
              .formatted(index, elements.size()));
    }
    return elements.get(index);
  }
}
