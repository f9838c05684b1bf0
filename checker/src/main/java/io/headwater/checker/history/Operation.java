package io.headwater.checker.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.headwater.client.Reply.Outcome;
import java.util.List;

/**
 * One request to one node and its reply.
 *
 * <p>A <i>state</i> is the text form of a key's content: {@link #ABSENT}, a register's token, a
 * counter's number, or a list's tokens separated by commas. The two keys of a pair have one token,
 * or two separated by {@code |} if they differ. A bank has the sorted tokens of its whole transfers
 * and, after {@code |}, those whose amounts do not add up to 0. Every write has a token of its own.
 *
 * @param argument the written token; for {@code RESTORE}, the restored state
 * @param expected the state that {@code COMPARE_AND_SET} requires
 * @param result see {@link Action}; empty unless the outcome is {@code SUCCEEDED}
 */
public record Operation(
    String site,
    String node,
    String key,
    Action action,
    String argument,
    String expected,
    Outcome outcome,
    String result,
    String error,
    long startMicros,
    long endMicros)
    implements Event {
  public static final String ABSENT = "";

  /** Occurs only in a state that shows part of a transaction. */
  public static final String PARTIAL_SEPARATOR = "|";

  /** The time to live that {@link Action#SET_EXPIRING} sets. */
  public static final long TIME_TO_LIVE_MICROS = 400_000;

  /** What an operation does. */
  public enum Action {
    /** The result is the state. */
    READ,
    SET,
    SET_EXPIRING,
    /** {@code SET IFEQ GET}, or a watched transaction. The result is the previous state. */
    COMPARE_AND_SET,
    /** The result is 1 if the key existed, otherwise 0. */
    DELETE,
    /** The result is the new state. */
    INCREMENT,
    /** The result is the new length. */
    APPEND,
    /** Adds the entries of one transfer to a bank. */
    TRANSFER,
    /** An entry of {@code lost-writes list} during {@code lost-writes apply}. */
    RESTORE
  }

  public boolean hasSucceeded() {
    return outcome == Outcome.SUCCEEDED;
  }

  /** Returns whether the site refused the key, because a promotion lacked what it had shown. */
  @JsonIgnore
  public boolean isDiverged() {
    return error.startsWith("DIVERGED");
  }

  /** Returns whether the reply reveals the key's state, which is then {@link #result}. */
  public boolean hasObservedState() {
    return hasSucceeded() && (action == Action.READ || action == Action.COMPARE_AND_SET);
  }

  /** Returns whether this operation has or may have written its key. */
  public boolean mayHaveWritten() {
    return action != Action.READ
        && outcome != Outcome.NOT_APPLIED
        && !(action == Action.COMPARE_AND_SET && hasSucceeded() && !result.equals(expected));
  }

  public boolean hasAcknowledgedWrite() {
    return hasSucceeded() && mayHaveWritten();
  }

  /** Returns the tokens in {@code state}. */
  public static List<String> splitState(String state) {
    return List.of(state.split("[,|]", -1)).stream().filter(token -> !token.isEmpty()).toList();
  }
}
