package io.headwater.cluster.rpc;

import io.headwater.cluster.model.OperationException;
import java.util.List;
import java.util.SortedMap;

/**
 * The result of a call for each of its targets.
 *
 * @param errors for each target without a value, a message that names the target
 * @param timedOut whether a target did not answer in time
 */
public record CallResults<R>(
    SortedMap<Integer, R> values, SortedMap<Integer, String> errors, boolean timedOut) {
  /**
   * Returns whether some targets have failed, and all because their release lacks the procedure.
   */
  public boolean lacksOnlyUnknownProcedures() {
    return !errors.isEmpty()
        && errors.values().stream().allMatch(error -> error.contains(CallServer.UNKNOWN_PROCEDURE));
  }

  /** Returns the values in the order of their targets, or throws if any target has none. */
  public List<R> requireAll() {
    if (errors.isEmpty()) {
      return List.copyOf(values.values());
    }
    String others = errors.size() == 1 ? "" : " (and %d more)".formatted(errors.size() - 1);
    throw new OperationException(
        timedOut ? OperationException.Kind.UNAVAILABLE : OperationException.Kind.REFUSED,
        errors.firstEntry().getValue() + others);
  }
}
