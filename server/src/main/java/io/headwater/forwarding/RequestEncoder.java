package io.headwater.forwarding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteWriter;
import io.headwater.command.Task;
import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.delta.Deltas;
import io.headwater.keyspace.Keyspace;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one batch as a {@link ForwardMessage.Request}. The body is a list of {@code resp3:u8 |
 * task} in the encoding of {@link TaskCodec}, where each argument starts with its {@link Encoding}.
 */
final class RequestEncoder {
  /** How an argument is encoded. */
  enum Encoding {
    /** Its bytes follow. */
    INLINE,
    /** The index of one of the request's keys follows. */
    KEY,
    /** It is the request's next value. */
    VALUE,
    /** The index of an earlier value follows. Calls of one script share its source. */
    REPEATED_VALUE,
    /** The next value is a delta. The index of a key and the 64-bit hash of its record follow. */
    DELTA
  }

  private static final int MIN_VALUE_BYTES = 32;

  /** A shorter argument compresses to about the size of a delta and its base's hash. */
  private static final int MIN_DELTA_BYTES = 128;

  /** Bounds the encoder's work per argument byte. */
  private static final int MAX_BASE_TO_ARGUMENT_RATIO = 64;

  /** How many of the keys before an argument are tried as its base. */
  private static final int MAX_BASE_CANDIDATES = 4;

  private static final int ARGUMENT_OVERHEAD_BYTES = 64;

  private final TaskBatch batch;
  private final @Nullable Keyspace bases;
  private final ByteWriter body = new ByteWriter();
  private final List<Statement> values = new ArrayList<>();
  private final Map<Key, Integer> keyIndexes = new LinkedHashMap<>();

  /** A task's keys share their arrays with its arguments. */
  private final IdentityHashMap<byte[], Key> keysByArgument = new IdentityHashMap<>();

  private final IdentityHashMap<byte[], Integer> valueIndexes = new IdentityHashMap<>();

  /** The last keys of the current task, in the order of their use. */
  private final SequencedSet<Key> baseCandidates = new LinkedHashSet<>();

  private long heapBytes;

  private RequestEncoder(TaskBatch batch, @Nullable Keyspace bases) {
    this.batch = batch;
    this.bases = bases;
    batch.getKeys().forEach(key -> keyIndexes.putIfAbsent(key, keyIndexes.size()));
  }

  /** Encodes {@code batch} with deltas against {@code bases}, or without deltas if that is null. */
  static ForwardMessage.Request encodeRequest(ForwardedBatch batch, @Nullable Keyspace bases) {
    return new RequestEncoder(batch.getTasks(), bases).encodeTasks(batch.getMaxReplyBytes());
  }

  /** Returns whether deltas could shorten {@code request}, which has none. */
  static boolean hasDeltaCandidate(ForwardMessage.Request request) {
    return request.values().stream().anyMatch(value -> value.payload().length >= MIN_DELTA_BYTES);
  }

  static long computeBaseHash(byte[] record) {
    return Hashing.xxh3_64().hashBytesToLong(record);
  }

  private ForwardMessage.Request encodeTasks(long maxReplyBytes) {
    body.writeVarint(batch.getTaskCount());
    for (int index = 0; index < batch.getTaskCount(); index++) {
      Task task = batch.getTask(index);
      task.getKeys().forEach(key -> keysByArgument.put(key.getBytes(), key));
      baseCandidates.clear();
      TaskCodec.writeTask(
          task, body.writeBoolean(batch.getReply(index).isResp3()), this::writeArgument);
    }
    return new ForwardMessage.Request(
        heapBytes,
        maxReplyBytes,
        batch.containsScript(),
        body.toByteArray(),
        List.copyOf(keyIndexes.keySet()),
        values);
  }

  private void writeArgument(byte[] argument) {
    Integer valueIndex = valueIndexes.get(argument);
    heapBytes += (valueIndex == null ? argument.length : 0) + ARGUMENT_OVERHEAD_BYTES;
    Key key = keysByArgument.get(argument);
    if (key != null) {
      writeKeyIndex(Encoding.KEY, key);
      baseCandidates.addLast(key);
      if (baseCandidates.size() > MAX_BASE_CANDIDATES) {
        baseCandidates.removeFirst();
      }
    } else if (argument.length < MIN_VALUE_BYTES) {
      body.writeEnum(Encoding.INLINE).writeSizedBytes(argument);
    } else if (valueIndex != null) {
      body.writeEnum(Encoding.REPEATED_VALUE).writeVarint(valueIndex);
    } else if (!tryWriteDelta(argument)) {
      valueIndexes.put(argument, values.size());
      body.writeEnum(Encoding.VALUE);
      values.add(ForwardMessage.createStatement(Statement.Kind.PUT, argument));
    }
  }

  /**
   * A delta must halve the argument, because it costs a second round trip if its base has changed.
   */
  private boolean tryWriteDelta(byte[] argument) {
    if (bases == null
        || argument.length < MIN_DELTA_BYTES
        || argument.length > Records.MAX_PAYLOAD_BYTES) {
      return false;
    }
    for (Key key : baseCandidates.reversed()) {
      byte[] base = bases.getRecord(key);
      if (base == null
          || base.length < argument.length / 2
          || base.length / MAX_BASE_TO_ARGUMENT_RATIO > argument.length) {
        continue;
      }
      RequestBudget.getCurrent().reserveBytes(argument.length);
      byte[] target =
          Records.createRecord(
              Records.getType(base), Records.getExpiryMillis(base), argument, 0, argument.length);
      byte[] delta = Deltas.encodeDelta(base, target);
      if (delta.length <= argument.length / 2) {
        writeKeyIndex(Encoding.DELTA, key);
        body.writeLong(computeBaseHash(base));
        values.add(ForwardMessage.createStatement(Statement.Kind.DELTA, delta));
        return true;
      }
    }
    return false;
  }

  private void writeKeyIndex(Encoding encoding, Key key) {
    body.writeEnum(encoding).writeVarint(Objects.requireNonNull(keyIndexes.get(key)));
  }
}
