package io.headwater.checker.promises;

import static io.headwater.checker.history.Operation.Action.APPEND;
import static io.headwater.checker.history.Operation.Action.COMPARE_AND_SET;
import static io.headwater.checker.history.Operation.Action.DELETE;
import static io.headwater.checker.history.Operation.Action.INCREMENT;
import static io.headwater.checker.history.Operation.Action.READ;
import static io.headwater.checker.history.Operation.Action.RESTORE;
import static io.headwater.checker.history.Operation.Action.SET;
import static io.headwater.checker.history.Operation.Action.SET_EXPIRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.checker.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each history is accepted up to its last operations, which make it invalid. */
final class SourceLinearizabilityTest {
  private static final String MESSAGE = "no linearization";
  private final Checker checker = new SourceLinearizability();

  @Test
  void rejectsReadsThatDisagreeOnTheOrderOfConcurrentWrites() {
    new HistoryBuilder("register")
        .addOperation("a", 10, 90, SET, "x", "", "")
        .addOperation("a", 10, 90, SET, "y", "", "")
        .addRead("a", 20, "y")
        .addRead("a", 30, "x")
        .assertAccepted(checker)
        .addRead("a", 40, "y")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsTwoSuccessfulComparisonsWithOneValue() {
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addOperation("a", 10, 20, COMPARE_AND_SET, "y", "x", "x")
        .addOperation("a", 10, 20, COMPARE_AND_SET, "z", "x", "y")
        .assertAccepted(checker)
        .addOperation("a", 10, 20, COMPARE_AND_SET, "w", "x", "x")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void appliesAnUnknownWriteLateButOnlyOnce() {
    new HistoryBuilder("register")
        .addWrite(1, DELETE, "", null)
        .addSet("a", 10, "x")
        .addRead("a", 20, "x")
        .addRead("a", 30, "")
        .addSet("a", 40, "y")
        .assertAccepted(checker)
        .addRead("a", 50, "")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsMoreIncrementsThanWereSent() {
    var history = new HistoryBuilder("counter");
    for (int index = 0; index < 60; index++) {
      history.addWrite(index, INCREMENT, "", null);
    }
    history
        .addWrite(100, INCREMENT, "", "31")
        .addRead("a", 110, "61")
        .assertAccepted(checker)
        .addRead("a", 120, "62")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsAListThatLosesAnElement() {
    new HistoryBuilder("list")
        .addWrite(1, APPEND, "x", null)
        .addWrite(2, APPEND, "w", null)
        .addWrite(10, APPEND, "y", "2")
        .addRead("a", 20, "x,y")
        .assertAccepted(checker)
        .addRead("a", 30, "y")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsAPartialTransaction() {
    new HistoryBuilder("pair")
        .addSet("a", 1, "x")
        .addOperation("a", 10, 90, SET, "y", "", "")
        .addRead("a", 20, "x")
        .assertAccepted(checker)
        .addRead("a", 30, "y|x")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsEarlyLateAndReversedExpiry() {
    createExpiringKey().addRead("a", 100, "").assertRejected(checker, MESSAGE);
    createExpiringKey().addRead("a", 600, "x").assertRejected(checker, MESSAGE);
    createExpiringKey()
        .addRead("a", 420, "")
        .assertAccepted(checker)
        .addRead("a", 430, "x")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void rejectsAnInheritedValueThatChangesWithoutAWrite() {
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addPromotion(10, 0)
        .addRead("b", 20, "")
        .assertAccepted(checker)
        .addRead("b", 25, "x")
        .assertRejected(checker, MESSAGE);
    new HistoryBuilder("counter")
        .addPromotion(10, 0)
        .addRead("b", 20, "5")
        .assertAccepted(checker)
        .addOperation("b", 30, 31, INCREMENT, "", "", "9")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void permitsAnInheritedValueToExpireAndToBeRestoredUntilItIsWritten() {
    new HistoryBuilder("expiring")
        .addPromotion(10, 0)
        .addRead("b", 20, "v")
        .addRead("b", 22, "")
        .addOperation("b", 24, 25, RESTORE, "x", "", null)
        .addRead("b", 26, "x")
        .addSet("b", 30, "y")
        .addOperation("b", 34, 35, RESTORE, "z", "", null)
        .assertAccepted(checker)
        .addRead("b", 40, "z")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void permitsLossInAPromotionButNotInASwitchover() {
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addPromotion(10, 0)
        .addRead("b", 20, "")
        .addSet("b", 30, "y")
        .assertAccepted(checker)
        .addRead("b", 40, "x")
        .assertRejected(checker, MESSAGE);
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addSwitchover(10)
        .addRead("b", 20, "")
        .assertRejected(checker, MESSAGE);
  }

  @Test
  void agreesWithExhaustiveSearchOnRandomHistories() {
    var random = new SplittableRandom(1);
    int linearizableCount = 0;
    int historyCount = 5000;
    for (int round = 0; round < historyCount; round++) {
      HistoryBuilder history = createRandomHistory(random);
      List<Operation> operations = history.buildHistory().listEvents(Operation.class);
      boolean linearizable = isLinearizable("", operations);
      assertThat(history.runChecker(checker).violationCount() == 0)
          .as("%s", operations)
          .isEqualTo(linearizable);
      linearizableCount += linearizable ? 1 : 0;
    }
    assertThat(linearizableCount).isBetween(historyCount / 10, historyCount * 9 / 10);
  }

  private HistoryBuilder createExpiringKey() {
    return new HistoryBuilder("expiring")
        .addOperation("a", 0, 50, SET_EXPIRING, "x", "", "")
        .addRead("a", 60, "x")
        .assertAccepted(checker);
  }

  private static HistoryBuilder createRandomHistory(SplittableRandom random) {
    var history = new HistoryBuilder("register");
    List<String> states = new ArrayList<>(List.of(""));
    for (int index = 0; index < 7; index++) {
      long start = 3L * index + random.nextInt(10);
      long end = start + 1 + random.nextInt(12);
      String token = "t" + index;
      String state = states.get(random.nextInt(states.size()));
      String expected = states.get(random.nextInt(states.size()));
      boolean unknown = random.nextInt(3) == 0;
      switch (random.nextInt(4)) {
        case 0 -> history.addOperation("a", start, end, READ, "", "", state);
        case 1 ->
            history.addOperation(
                "a", start, end, DELETE, "", "", unknown ? null : state.isEmpty() ? "0" : "1");
        case 2 -> {
          history.addOperation("a", start, end, SET, token, "", unknown ? null : "");
          states.add(token);
        }
        default -> {
          history.addOperation(
              "a", start, end, COMPARE_AND_SET, token, expected, unknown ? null : state);
          states.add(token);
        }
      }
    }
    return history;
  }

  /** Tries every order, without the model or the reductions of the checker. */
  private static boolean isLinearizable(String state, List<Operation> remaining) {
    long deadline =
        remaining.stream()
            .filter(Operation::hasSucceeded)
            .mapToLong(Operation::endMicros)
            .min()
            .orElse(-1);
    for (Operation operation : remaining) {
      String result =
          switch (operation.action()) {
            case SET -> "";
            case DELETE -> state.isEmpty() ? "0" : "1";
            default -> state;
          };
      if (operation.startMicros() <= deadline
          && (!operation.hasSucceeded() || operation.result().equals(result))) {
        boolean unchanged =
            operation.action() == READ
                || (operation.action() == COMPARE_AND_SET && !state.equals(operation.expected()));
        var rest = new ArrayList<>(remaining);
        rest.remove(operation);
        if (isLinearizable(unchanged ? state : operation.argument(), rest)) {
          return true;
        }
      }
    }
    return deadline < 0;
  }
}
