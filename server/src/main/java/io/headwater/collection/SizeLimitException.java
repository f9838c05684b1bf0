package io.headwater.collection;

import io.headwater.config.ClientLimits;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;

/** A command exceeds a limit on its values or its memory. */
public final class SizeLimitException extends RuntimeException {
  SizeLimitException(String subject, long size, long limit, String unit) {
    super(
        "ERR %s of %d %s exceeds the limit of %d %s".formatted(subject, size, unit, limit, unit),
        null,
        false,
        false);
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
