package io.headwater.checker.promises;

import static io.headwater.checker.history.Operation.Action.APPEND;
import static io.headwater.checker.history.Operation.Action.DELETE;
import static io.headwater.checker.history.Operation.Action.INCREMENT;
import static io.headwater.checker.history.Operation.Action.SET;
import static io.headwater.checker.history.Operation.Action.SET_EXPIRING;
import static io.headwater.checker.promises.HistoryBuilder.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Each history is accepted up to its last events, which break one promise. */
final class CheckersTest {
  @Test
  void rejectsALostAcknowledgedWrite() {
    var checker = new Durability();
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addWrite(10, SET, "y", null)
        .addRead("a", 20, "x")
        .addSet("a", 30, "z")
        .assertAccepted(checker)
        .addRead("a", 40, "x")
        .assertRejected(checker, "misses the acknowledged");
  }

  @Test
  void rejectsAVisibleRefusedWrite() {
    var checker = new RefusedWritesHaveNoEffect();
    new HistoryBuilder("register")
        .addRefusedSet(1, "x")
        .addRead("a", 10, "")
        .assertAccepted(checker)
        .addRead("b", 20, "x")
        .assertRejected(checker, "returns the refused");
  }

  @Test
  void rejectsAWriteAtASinkOrARejoinedSource() {
    var checker = new SinksRefuseWrites();
    new HistoryBuilder("register")
        .addSet("b", 1, "x")
        .assertRejected(checker, "a sink acknowledged");
    new HistoryBuilder("register")
        .addPromotion(10, 0)
        .addSet("a", 20, "x")
        .addEvent(new Event.Rejoin("a", toMicros(30)))
        .addRefusedSet(40, "y")
        .assertAccepted(checker)
        .addSet("a", 50, "z")
        .assertRejected(checker, "a sink acknowledged");
  }

  @Test
  void rejectsADifferingUnreadOrExtraKeyAtTheEnd() {
    var checker = new Convergence();
    createFinalPhase().assertRejected(checker, "b has no final read");
    createFinalPhase()
        .addRead("b", 40, "")
        .assertAccepted(checker)
        .addRead("b", 50, "x")
        .assertRejected(checker, "differs from");
    createFinalPhase()
        .addRead("b", 40, "")
        .addEvent(new Event.KeyListing("b", List.of("run:register:1")))
        .assertRejected(checker, "SCAN at b");
    new HistoryBuilder("register").addSet("a", 1, "x").assertRejected(checker, "no final phase");
  }

  @Test
  void rejectsAnOlderSinkReadAndARevivedDelete() {
    var checker = new MonotonicSinkReads();
    createTwoWrites()
        .addRead("b", 20, "x")
        .addRead("b", 30, "y")
        .assertAccepted(checker)
        .addRead("b", 40, "x")
        .assertRejected(checker, "is older than");
    createTwoWrites()
        .addWrite(15, DELETE, "", "1")
        .addRead("b", 20, "x")
        .addRead("b", 30, "")
        .assertAccepted(checker)
        .addRead("b", 40, "y")
        .assertRejected(checker, "is older than");
    createTwoWrites()
        .addRead("b", 20, "x")
        .addRead("b", 30, "")
        .assertRejected(checker, "is older than");
    new HistoryBuilder("counter")
        .addWrite(1, INCREMENT, "", "1")
        .addWrite(5, INCREMENT, "", null)
        .addWrite(10, INCREMENT, "", "3")
        .addRead("b", 20, "2")
        .addRead("b", 30, "3")
        .assertAccepted(checker)
        .addRead("b", 40, "1")
        .assertRejected(checker, "is older than");
  }

  @Test
  void rejectsARevivedExpiredKey() {
    var checker = new MonotonicSinkReads();
    new HistoryBuilder("expiring")
        .addWrite(1, SET_EXPIRING, "x", "")
        .addRead("b", 20, "x")
        .addRead("b", 500, "")
        .assertAccepted(checker)
        .addRead("b", 600, "x")
        .assertRejected(checker, "had been replaced");
  }

  @Test
  void permitsOnlyAFormerSourceOrAResetSinkToGoBack() {
    var checker = new MonotonicSinkReads();
    createTwoWrites()
        .addRead("a", 20, "y")
        .addRead("c", 20, "y")
        .addPromotion(30, 5)
        .addRead("a", 40, "y")
        .addRead("a", 50, "x")
        .addRead("c", 50, "y")
        .assertAccepted(checker)
        .addRead("c", 60, "x")
        .assertRejected(checker, "is older than");
    createTwoWrites()
        .addRead("c", 20, "y")
        .addPromotion(30, 5)
        .addEvent(new Event.SinkReset("c", toMicros(40), toMicros(45)))
        .addRead("c", 50, "x")
        .addSet("b", 60, "z")
        .addRead("c", 70, "z")
        .assertAccepted(checker)
        .addRead("c", 80, "x")
        .assertRejected(checker, "is older than");
  }

  @Test
  void rejectsALossBeforeOrAfterTheWindow() {
    var checker = new LossWithinReportedWindow();
    createTwoWrites()
        .addPromotion(30, 5)
        .addRead("b", 40, "x")
        .assertAccepted(checker)
        .addEvent(
            new Event.StatusSample(
                "b",
                toMicros(50),
                toMicros(50),
                2,
                0,
                List.of(),
                new Event.LossWindow(toMicros(5), toMicros(8), true)))
        .assertRejected(checker, "began after the final");
    createTwoWrites()
        .addPromotion(30, 15)
        .addRead("b", 40, "x")
        .assertRejected(checker, "the loss window starts");
  }

  @Test
  void rejectsInventedAndReorderedValues() {
    var checker = new NothingInventedOrReordered();
    createTwoWrites()
        .addRead("b", 20, "x")
        .assertAccepted(checker)
        .addRead("b", 30, "z")
        .assertRejected(checker, "no client wrote");
    new HistoryBuilder("counter")
        .addWrite(1, INCREMENT, "", null)
        .addRead("b", 10, "1")
        .assertAccepted(checker)
        .addRead("b", 20, "2")
        .assertRejected(checker, "no client wrote");
    new HistoryBuilder("list")
        .addWrite(1, APPEND, "x", null)
        .addWrite(5, APPEND, "y", null)
        .addRead("a", 10, "y,x")
        .assertAccepted(checker)
        .addRead("b", 20, "x,y")
        .assertRejected(checker, "the order of");
  }

  @Test
  void rejectsPartOfATransactionEvenAfterAPromotion() {
    var checker = new AtomicTransactions();
    new HistoryBuilder("bank")
        .addRead("b", 20, "x,y")
        .assertAccepted(checker)
        .addRead("b", 30, "x,y|z")
        .assertRejected(checker, "part of a transaction");
    new HistoryBuilder("pair")
        .addSet("a", 1, "x")
        .addForcedPromotion(10)
        .addSet("b", 30, "y")
        .addRead("b", 40, "x|y")
        .assertRejected(checker, "part of a transaction");
  }

  @Test
  void acceptsARefusalOnlyBetweenAForcedPromotionAndItsResolution() {
    var checker = new NoRefusalWithoutForce();
    createTwoWrites()
        .addPromotion(30, 0)
        .addDivergedRead("c", 40)
        .assertRejected(checker, "was refused");
    createTwoWrites()
        .addForcedPromotion(30)
        .addDivergedRead("c", 40)
        .addResolution("c", 50, false)
        .assertAccepted(checker)
        .addDivergedRead("c", 60)
        .assertRejected(checker, "was refused");
    createTwoWrites()
        .addDivergedRead("c", 20)
        .addForcedPromotion(30)
        .assertRejected(checker, "was refused");
    createTwoWrites()
        .addEvent(new Event.SinkReset("c", toMicros(40), toMicros(45)))
        .assertRejected(checker, "was needed");
  }

  @Test
  void rejectsAnUnforcedPromotionThatLacksWhatASinkHasShown() {
    var checker = new PromotionKeepsShownWrites();
    createTwoWrites()
        .addRead("c", 20, "y")
        .addPromotion(30, 0)
        .addRead("b", 50, "y")
        .assertAccepted(checker)
        .addRead("b", 40, "x")
        .assertRejected(checker, "older than the sink's");
    // Neither a read at the former source nor a forced promotion binds the new source.
    createTwoWrites()
        .addRead("c", 20, "x")
        .addRead("a", 20, "y")
        .addPromotion(30, 0)
        .addRead("b", 40, "x")
        .assertAccepted(checker);
    assertThat(
            createTwoWrites()
                .addRead("c", 20, "y")
                .addForcedPromotion(30)
                .addRead("b", 40, "x")
                .runChecker(checker)
                .violations())
        .isEmpty();
  }

  @Test
  void rejectsALowerCountFromALaterSourceUnlessTheKeyWasDiscarded() {
    var checker = new MonotonicSinkReads();
    var history = new HistoryBuilder("counter");
    for (int count = 1; count <= 10; count++) {
      history.addWrite(2L * count, INCREMENT, "", Integer.toString(count));
    }
    history
        .addRead("c", 25, "10")
        .addForcedPromotion(30)
        .addOperation("b", 40, 41, INCREMENT, "", "", "6")
        .addRead("c", 60, "6")
        .assertRejected(checker, "lacks part of the earlier");
    history.addResolution("c", 45, false).assertRejected(checker, "lacks part of the earlier");
    assertThat(history.addResolution("c", 50, true).runChecker(checker).violations()).isEmpty();
  }

  @Test
  void rejectsAListFromALaterSourceThatLacksAShownElement() {
    new HistoryBuilder("list")
        .addWrite(1, APPEND, "x", "1")
        .addWrite(10, APPEND, "y", "2")
        .addRead("c", 20, "x,y")
        .addForcedPromotion(30)
        .addOperation("b", 40, 41, APPEND, "z", "", "2")
        .addRead("c", 60, "x,z")
        .assertRejected(new MonotonicSinkReads(), "lacks part of the earlier");
  }

  @Test
  void rejectsAnAnswerOfAnEmptiedSite() {
    var checker = new NoAnswerWithoutData();
    createTwoWrites()
        .addEvent(new Event.DataLoss("b", toMicros(20), toMicros(90)))
        .addRead("b", 40, "y")
        .assertAccepted(checker)
        .addRead("b", 30, "x")
        .assertRejected(checker, "misses");
    createTwoWrites()
        .addEvent(new Event.DataLoss("a", toMicros(20), toMicros(90)))
        .addPromotion(30, 5)
        .addRead("a", 50, "x")
        .assertAccepted(checker)
        .addRead("a", 40, "")
        .assertRejected(checker, "misses");
  }

  @Test
  void rejectsADeclinedWriteThatAppearsLater() {
    var checker = new DeclinedWritesStayLost();
    createTwoWrites()
        .addPromotion(20, 5)
        .addEvent(new Event.DeclinedWrite("run:register:0", "y", toMicros(30)))
        .addRead("b", 40, "x")
        .assertAccepted(checker)
        .addRead("b", 50, "y")
        .assertRejected(checker, "DeclinedWrite");
  }

  @Test
  void rejectsALostWriteThatUndoesADelete() {
    var checker = new SourceLinearizability();
    new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addPromotion(10, 0)
        .addOperation("b", 30, 31, Operation.Action.RESTORE, "x", "", null)
        .addRead("b", 40, "x")
        .assertAccepted(checker)
        .addOperation("b", 20, 21, DELETE, "", "", "0")
        .assertRejected(checker, "no linearization");
  }

  @Test
  void rejectsASourceThatRefusesWritesDuringACut() {
    var checker = new SourceAvailability();
    new HistoryBuilder("register")
        .addCut(0, 9000)
        .addRefusedSet(10, "x")
        .assertRejected(checker, "acknowledged no write");
    new HistoryBuilder("register")
        .addCut(0, 9000)
        .addSet("a", 10, "x")
        .addRefusedSet(20, "y")
        .assertAccepted(checker)
        .addRefusedSet(8000, "z")
        .assertRejected(checker, "all writes failed");
  }

  @Test
  void rejectsTwoWritersInAnAutomaticFailover() {
    var checker = new ExclusiveWriters();
    var failover = new Event.AutomaticFailover("a", "b", toMicros(5), toMicros(100));
    new HistoryBuilder("register")
        .addEvent(failover)
        .addSet("a", 10, "x")
        .assertRejected(checker, "no write was acknowledged");
    new HistoryBuilder("register")
        .addEvent(failover)
        .addSet("a", 10, "x")
        .addSet("b", 20, "y")
        .assertAccepted(checker)
        .addSet("a", 30, "z")
        .assertRejected(checker, "was acknowledged after");
  }

  @Test
  void rejectsUnderstatedLagAtEitherEnd() {
    var checker = new LagNeverUnderstated();
    for (String site : List.of("a", "b")) {
      createTwoWrites()
          .addStatus(site, 30, 25, 5, 1)
          .addRead("b", 40, "x")
          .assertAccepted(checker)
          .addStatus(site, 35, 30, 15, 1)
          .assertRejected(checker, "misses");
      createTwoWrites()
          .addStatus(site, 30, 1, 5, 1)
          .addRead("b", 40, "x")
          .assertRejected(checker, "misses");
    }
    createTwoWrites()
        .addCut(0, 100)
        .addStatus("a", 30, 30, 0, 2)
        .assertAccepted(checker)
        .addStatus("a", 40, 40, 0, 1)
        .assertRejected(checker, "2 writes were acknowledged");
  }

  @Test
  void rejectsAFailedRecoveryAndAnEmptyRun() {
    var checker = new Recovery();
    createTwoWrites()
        .assertAccepted(checker)
        .addEvent(new Event.Failure(20, "site-a-1 exited"))
        .assertRejected(checker, "site-a-1 exited");
    new HistoryBuilder("register").assertRejected(checker, "no acknowledged write");
  }

  private static HistoryBuilder createTwoWrites() {
    return new HistoryBuilder("register").addSet("a", 1, "x").addSet("a", 10, "y");
  }

  private static HistoryBuilder createFinalPhase() {
    return new HistoryBuilder("register")
        .addSet("a", 1, "x")
        .addWrite(10, DELETE, "", "1")
        .addEvent(new Event.FinalPhase(toMicros(20)))
        .addRead("a", 30, "");
  }

  @Test
  void sinkMustShowTheWritesThatItHasForwarded() {
    new HistoryBuilder("register")
        .addEvent(new Event.Forwarding("b"))
        .addSet("a", 10, "t1")
        .addSet("b", 20, "t2")
        .addSet("a", 30, "t3")
        .addRead("b", 40, "t2")
        .assertAccepted(new ReadYourWrites())
        .addRead("b", 25, "t1")
        .assertRejected(new ReadYourWrites(), "misses its own site's");
  }

  @Test
  void forwardedIncrementMustRunExactlyOnce() {
    for (String wrongCount : List.of("1", "3")) {
      new HistoryBuilder("counter")
          .addEvent(new Event.Forwarding("b"))
          .addWrite(10, INCREMENT, "", "1")
          .addOperation("b", 20, 21, INCREMENT, "", "", "2")
          .assertAccepted(new SourceLinearizability())
          .addRead("a", 30, wrongCount)
          .assertRejected(new SourceLinearizability(), "no linearization");
    }
  }

  @Test
  void formerSourceForwardsToEitherEpochOnlyUntilItStreams() {
    var streaming = List.of(new Event.SinkProgress("a", "streaming", 0, 0, 0));
    new HistoryBuilder("register")
        .addEvent(new Event.Forwarding("a"))
        .addPromotion(10, 5)
        .addSet("b", 20, "t1")
        .addSet("a", 30, "lost")
        .addRead("b", 40, "t1")
        .addSet("a", 50, "t2")
        .addRead("b", 60, "t2")
        .assertAccepted(new SourceLinearizability())
        .addEvent(new Event.StatusSample("a", toMicros(70), toMicros(70), 2, 0, streaming, null))
        .addSet("a", 80, "t3")
        .addRead("b", 90, "t2")
        .assertRejected(new SourceLinearizability(), "no linearization");
  }

  @Test
  void onlyAnAcknowledgedIncrementExcludesAnUnknownOneFromItsCount() {
    var history =
        new HistoryBuilder("counter")
            .addPromotion(10, 5)
            .addOperation("b", 20, 21, INCREMENT, "", "", "1")
            .addOperation("b", 30, 31, INCREMENT, "", "", null)
            .addRead("b", 40, "2")
            .addOperation("b", 50, 51, Operation.Action.RESTORE, "2", "", null)
            .assertAccepted(new Durability());
    history
        .addOperation("b", 60, 61, INCREMENT, "", "", "3")
        .addRead("b", 70, "1")
        .assertRejected(new Durability(), "misses the acknowledged");
  }

  @Test
  void findsALostWriteOfASynchronousKey() {
    var checker = new SynchronousWritesSurvive();
    Supplier<HistoryBuilder> firstWrite =
        () ->
            new HistoryBuilder(KeyKind.SYNCHRONOUS_PREFIX + "run", "register").addSet("a", 1, "x");
    firstWrite
        .get()
        .addSet("a", 10, "y")
        .addPromotion(30, 0)
        .addRead("b", 50, "y")
        .assertAccepted(checker)
        .addRead("b", 40, "x")
        .assertRejected(checker, "misses the acknowledged");
    firstWrite
        .get()
        .addOperation("a", 10, 11, Operation.Action.SET, "y", "", null)
        .addPromotion(30, 0)
        .addRead("b", 40, "x")
        .assertAccepted(checker)
        .addRead("a", 45, "y")
        .assertRejected(checker, "older than the former source's");
  }

  @Test
  void attributesARejoinedSourcesCountToTheNewSource() {
    new HistoryBuilder(KeyKind.SYNCHRONOUS_PREFIX + "run", "counter")
        .addWrite(1, Operation.Action.INCREMENT, "", "1")
        .addPromotion(30, 0)
        .addRead("b", 40, "1")
        .addOperation("a", 42, 43, Operation.Action.INCREMENT, "", "", null)
        .addOperation("b", 50, 51, Operation.Action.INCREMENT, "", "", "2")
        .addRead("a", 60, "2")
        .assertAccepted(new SynchronousWritesSurvive());
  }
}
