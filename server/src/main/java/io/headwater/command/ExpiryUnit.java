package io.headwater.command;

import io.headwater.record.Records;

/** The ways in which commands state an expiry time, named after the options of {@code SET}. */
enum ExpiryUnit {
  EX(1000, true),
  PX(1, true),
  EXAT(1000, false),
  PXAT(1, false);

  private final int unitMillis;
  private final boolean relative;

  ExpiryUnit(int unitMillis, boolean relative) {
    this.unitMillis = unitMillis;
    this.relative = relative;
  }

  /** Returns the expiry time for the argument at {@code index}, which must be positive. */
  long parsePositiveExpiry(Call call, int index) {
    long amount = call.parseLong(index);
    if (amount <= 0) {
      throw createRangeError(call);
    }
    return convertToExpiry(call, amount);
  }

  long convertToExpiry(Call call, long amount) {
    try {
      long expiryMillis = Math.addExact(Math.multiplyExact(amount, unitMillis), getOrigin(call));
      return Math.min(expiryMillis, Records.NO_EXPIRY - 1);
    } catch (ArithmeticException _) {
      throw createRangeError(call);
    }
  }

  /** Returns {@code expiryMillis} in this unit, rounded; 0 for an overdue key at a sink. */
  long convertFromExpiry(Call call, long expiryMillis) {
    long millis = Math.max(0, expiryMillis - getOrigin(call));
    return Long.divideUnsigned(millis + unitMillis / 2, unitMillis);
  }

  private long getOrigin(Call call) {
    return relative ? call.keyspace.getTimeMillis() : 0;
  }

  private static CommandException createRangeError(Call call) {
    return new CommandException("ERR invalid expire time in '" + call.commandName + "' command");
  }
}
