package io.headwater.collection;

import io.headwater.config.ClientLimits;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;

/** A command exceeds a limit on its values or its memory. */
public final class SizeLimitException extends RuntimeException {
  SizeLimitException(String subject, long size, long limit, String unit) {
    this("ERR %s of %d %s exceeds the limit of %d %s".formatted(subject, size, unit, limit, unit));
  }

  SizeLimitException(String reply) {
    super(reply, null, false, false);
  }

  /** Returns {@code count}, unless a collection cannot have that many members. */
  static int requireMemberCount(long count) {
    if (count >= Integer.MAX_VALUE) {
      throw new SizeLimitException("collection", count, Integer.MAX_VALUE - 1, "members");
    }
    return (int) count;
  }

  /** Call this for each member that a command adds to its working set of {@code byteCount}. */
  public static void requireWorkingSetSize(long byteCount) {
    if (byteCount > ClientLimits.MAX_REPLY_BYTES) {
      throw new SizeLimitException("working set", byteCount, ClientLimits.MAX_REPLY_BYTES, "bytes");
    }
    RequestBudget.getCurrent().reserveWorkingSet(byteCount);
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS);
  }

  public String getReply() {
    return String.valueOf(getMessage());
  }
}
