package io.headwater.command;

import io.headwater.record.Records;
import java.util.Locale;

/** The options of {@code SET} and {@code GETEX}. */
final class StringOptions {
  /** When {@code SET} writes. */
  enum Condition {
    ALWAYS,
    IF_ABSENT,
    IF_PRESENT,
    IF_EQUAL
  }

  Condition condition = Condition.ALWAYS;
  byte[] comparisonValue = {};
  boolean returnsPrevious;

  /** The expiry time that an option states, or {@link Records#NO_EXPIRY}. */
  long expiryMillis = Records.NO_EXPIRY;

  /** The name of the option that concerns expiry, or the empty string. */
  String expiryOption = "";

  /** Parses the options of {@code SET} or, unless {@code isSet}, those of {@code GETEX}. */
  StringOptions(Call call, boolean isSet) {
    int amountIndex = 0;
    for (int index = isSet ? 3 : 2; index < call.getCount(); index++) {
      String option = call.getKeyword(index);
      switch (option) {
        case "nx" -> setCondition(isSet, Condition.IF_ABSENT);
        case "xx" -> setCondition(isSet, Condition.IF_PRESENT);
        case "ifeq" -> {
          setCondition(isSet && condition == Condition.ALWAYS, Condition.IF_EQUAL);
          comparisonValue = call.getBytes(++index);
        }
        case "get" -> {
          requireSyntax(isSet);
          returnsPrevious = true;
        }
        case "keepttl" -> setExpiryOption(isSet, option);
        case "persist" -> setExpiryOption(!isSet, option);
        case "ex", "px", "exat", "pxat" -> {
          amountIndex = ++index;
          setExpiryOption(amountIndex < call.getCount(), option);
        }
        default -> throw CommandException.createSyntaxError();
      }
    }
    if (amountIndex > 0) {
      ExpiryUnit unit = ExpiryUnit.valueOf(expiryOption.toUpperCase(Locale.ROOT));
      expiryMillis = unit.parsePositiveExpiry(call, amountIndex);
    }
  }

  private void setCondition(boolean allowed, Condition newCondition) {
    requireSyntax(allowed && (condition == Condition.ALWAYS || condition == newCondition));
    condition = newCondition;
  }

  private void setExpiryOption(boolean allowed, String option) {
    requireSyntax(allowed && (expiryOption.isEmpty() || expiryOption.equals(option)));
    expiryOption = option;
  }

  private static void requireSyntax(boolean valid) {
    if (!valid) {
      throw CommandException.createSyntaxError();
    }
  }
}
