package io.headwater.command;

import io.headwater.collection.CollectionStore;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.record.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a blocking command, which replies with a null if its keys are empty. Outside
 * transactions and scripts, the server repeats it until its timeout.
 */
public final class BlockingHandler implements DataHandler {
  /** The {@code timeoutIndex} of a command whose last argument is its timeout. */
  static final int LAST_ARGUMENT = -1;

  private final int timeoutIndex;
  private final boolean hasDestination;
  private final DataHandler attempt;

  /** {@code hasDestination} says that the last key receives the element, so it is not awaited. */
  BlockingHandler(int timeoutIndex, boolean hasDestination, DataHandler attempt) {
    this.timeoutIndex = timeoutIndex;
    this.hasDestination = hasDestination;
    this.attempt = attempt;
  }

  /** Returns the command's timeout, or {@link Long#MAX_VALUE} if it has none. */
  public long parseTimeoutMillis(Arguments arguments) {
    byte[] text = arguments.getBytes(Math.floorMod(timeoutIndex, arguments.getCount()));
    double millis =
        Math.ceil(1000 * Numbers.parseDouble(text, "ERR timeout is not a float or out of range"));
    if (millis < 0 || millis > 0x1p63) {
      throw new CommandException("ERR timeout is " + (millis < 0 ? "negative" : "out of range"));
    }
    return millis == 0 ? Long.MAX_VALUE : (long) millis;
  }

  /** Returns those of the command's {@code keys} whose creation can end the wait. */
  public List<Key> selectAwaitedKeys(List<Key> keys) {
    return hasDestination ? keys.subList(0, keys.size() - 1) : keys;
  }

  /** Returns whether the blocking command {@code attempt} would wait if its keys were absent. */
  public static boolean hasValidArguments(Invocation attempt) {
    var emptyKeyspace =
        new NoKeyspace() {
          @Override
          public byte @Nullable [] getRecord(Key key) {
            return null;
          }
        };
    try {
      attempt.runTask(emptyKeyspace, new ReplyWriter(false));
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  /** Returns how many attempts {@code record} can answer. A wrong type fails any number. */
  public static int countElements(byte[] record) {
    ValueType type = ValueType.getTypeOf(record);
    if (type != ValueType.LIST && type != ValueType.SORTED_SET) {
      return Integer.MAX_VALUE;
    }
    return PagedHeader.isHeader(record)
        ? PagedHeader.decodeHeader(record).count()
        : new PackedCollection(type, null, record).getCount();
  }

  /** Returns about how many bytes an attempt on {@code record} writes. */
  public static int estimateWrittenBytes(byte[] record) {
    return PagedHeader.isHeader(record) ? CollectionStore.MAX_PACKED_BYTES : record.length;
  }

  @Override
  public void runCommand(Call call) {
    var _ = parseTimeoutMillis(call);
    attempt.runCommand(call);
  }
}
