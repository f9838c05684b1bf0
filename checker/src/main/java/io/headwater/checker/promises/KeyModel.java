package io.headwater.checker.promises;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of one key.
 *
 * @param value a state of {@link Operation}; or {@link #INHERITED}, followed for a list by the
 *     tokens appended since
 * @param minExpiryMicros from this time the key may be expired
 * @param maxExpiryMicros an operation that starts after this time must find the key expired
 * @param restorable whether no client has written the key since the promotion, so that {@code
 *     lost-writes apply} may replace it
 */
record KeyModel(String value, long minExpiryMicros, long maxExpiryMicros, boolean restorable) {
  /**
   * The content that a key had at a promotion, until a reply reveals it. Other checkers constrain
   * what it can be.
   */
  static final String INHERITED = "?";

  /**
   * Replaces the token of a write that no reply mentions, which makes such writes interchangeable.
   */
  static final String UNOBSERVED = "*";

  static KeyModel createPersistent(String value) {
    return new KeyModel(value, Long.MAX_VALUE, Long.MAX_VALUE, value.equals(INHERITED));
  }

  /** Returns {@code value} of an earlier source, whose expiry time is unknown. */
  private static KeyModel createRestorable(String key, String value) {
    boolean expiring = !value.isEmpty() && KeyKind.parseKind(key) == KeyKind.EXPIRING;
    return new KeyModel(
        value, expiring ? 0 : Long.MAX_VALUE, Long.MAX_VALUE, /* restorable= */ true);
  }

  KeyModel applyExpiry() {
    return new KeyModel(Operation.ABSENT, Long.MAX_VALUE, Long.MAX_VALUE, restorable);
  }

  /**
   * Returns the model after {@code operation}, or null if that contradicts its reply. An operation
   * with an unknown outcome is taken to have had its effect.
   */
  @Nullable KeyModel applyOperation(Operation operation, long clockToleranceMicros) {
    if (operation.startMicros() > maxExpiryMicros) {
      return null;
    }
    boolean inherited = value.startsWith(INHERITED);
    boolean replied = operation.hasSucceeded();
    KeyModel written = createPersistent(operation.argument());
    return switch (operation.action()) {
      case READ ->
          value.equals(INHERITED)
              ? createRestorable(operation.key(), operation.result())
              : applyRead(operation.result());
      case SET -> written;
      // One node's clock sets the expiry time, and another node's clock may evaluate it.
      case SET_EXPIRING ->
          new KeyModel(
              operation.argument(),
              operation.startMicros() + Operation.TIME_TO_LIVE_MICROS - 2 * clockToleranceMicros,
              operation.endMicros() + Operation.TIME_TO_LIVE_MICROS + 2 * clockToleranceMicros,
              /* restorable= */ false);
      case COMPARE_AND_SET -> {
        String previous = replied ? operation.result() : operation.expected();
        yield !inherited && !value.equals(previous)
            ? null
            : previous.equals(operation.expected())
                ? written
                : inherited ? createRestorable(operation.key(), previous) : this;
      }
      case DELETE ->
          !replied || inherited || operation.result().equals(value.isEmpty() ? "0" : "1")
              ? written
              : null;
      case INCREMENT -> {
        if (inherited) {
          yield replied ? createPersistent(operation.result()) : this;
        }
        String next = Long.toString(value.isEmpty() ? 1 : Long.parseLong(value) + 1);
        yield !replied || next.equals(operation.result()) ? createPersistent(next) : null;
      }
      case APPEND -> {
        String next = value.isEmpty() ? operation.argument() : value + "," + operation.argument();
        boolean legal =
            inherited
                ? !operation.argument().equals(UNOBSERVED)
                : !replied
                    || operation
                        .result()
                        .equals(Integer.toString(Operation.splitState(next).size()));
        yield legal ? createPersistent(next) : null;
      }
      case RESTORE -> restorable ? createRestorable(operation.key(), operation.argument()) : null;
      case TRANSFER -> throw new IllegalArgumentException("action TRANSFER has no model");
    };
  }

  private @Nullable KeyModel applyRead(String result) {
    if (value.equals(result)) {
      return this;
    }
    return value.startsWith(INHERITED)
            && ("," + result).endsWith(value.substring(INHERITED.length()))
        ? createPersistent(result)
        : null;
  }
}
