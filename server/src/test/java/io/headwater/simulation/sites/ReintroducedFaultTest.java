package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.classfile.CodeBuilder;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random seeds, or one script for the rarest, find each fault of release 0.1.0 when one method
 * brings it back.
 */
final class ReintroducedFaultTest {
  private static final int MAX_SEED_COUNT = 1000;
  private static final int PARALLEL_SEED_COUNT = 20;

  @Test
  void findsAnEmptySiteThatAnswers() throws ReflectiveOperationException {
    assertFound(
        "NoAnswerWithoutData:",
        new MethodReplacingLoader(
            "partition.Replica", "isServing", code -> code.iconst_1().ireturn()));
  }

  @Test
  void findsAStaleSurvivorThatLeads() throws ReflectiveOperationException {
    assertFound(
        "DurableLinearizableSource:",
        new MethodReplacingLoader(
            "raft.Candidate", "hasLostMajority", code -> code.iconst_0().ireturn()));
  }

  @Test
  void findsARepairThatShowsPartOfATransaction() throws ReflectiveOperationException {
    assertFound(
        "ExactGroups:",
        new MethodReplacingLoader(
            "replication.stream.GroupRepairs",
            "keepsPublishedState",
            code -> code.iconst_0().ireturn()));
  }

  @Test
  void findsALostTransactionThatIsAppliedInPart() throws ReflectiveOperationException {
    assertFound(
        "AtomicTransactions: after lost-writes apply",
        new MethodReplacingLoader(
            "replication.lostwrites.RestorePage",
            "isSameGroup",
            code -> code.iconst_0().ireturn()));
  }

  @Test
  void findsALostWriteThatUndoesADelete() throws ReflectiveOperationException {
    assertFound(
        "SafeLostWriteRecovery: the change",
        new MethodReplacingLoader(
            "replication.lostwrites.MissedRemovals", "recordRemoval", CodeBuilder::return_));
  }

  /** Only about one random seed in 1,000 loses writes twice at one site and then applies them. */
  @Test
  void findsADeclinedWriteThatIsAppliedLater() throws ReflectiveOperationException {
    var loader =
        new MethodReplacingLoader(
            "replication.LostWriteRequests", "isApplicable", code -> code.iconst_1().ireturn());
    Method runFaultyScript =
        loader
            .loadClass(ReintroducedFaultTest.class.getName())
            .getDeclaredMethod("applyAfterSecondLoss");
    runFaultyScript.setAccessible(true);

    assertThat(catchThrowable(() -> runFaultyScript.invoke(null)))
        .cause()
        .hasMessageStartingWith("SafeLostWriteRecovery: the declined");
    loader.assertAllReplaced();
    applyAfterSecondLoss();
  }

  static void applyAfterSecondLoss() {
    ScriptedSites sites = ScriptedSites.startSites(1);
    loseWrite(sites, sites.getKey(0));
    sites.switchSource(sites.siteB, sites.siteA);
    sites.waitUntilStreaming();
    loseWrite(sites, sites.getKey(1));
    Operator operator = sites.deployment.operator;
    assertThat(operator.awaitResult(operator.applyLostWrites(sites.siteA, /* overwrite= */ true)))
        .isPresent();
    sites.checkConvergence();
  }

  private static void loseWrite(ScriptedSites sites, KeyHistory key) {
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, key);
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.reconnectSite(sites.siteA);
    sites.runForSeconds(10);
    sites.waitUntilStreaming();
  }

  static void runSeed(long seed) {
    new SimulationRun(seed, false).runSimulation();
  }

  /** Asserts that a seed which passes on the real classes fails with {@code messagePrefix}. */
  private static void assertFound(String messagePrefix, MethodReplacingLoader loader)
      throws ReflectiveOperationException {
    Method runFaultySeed =
        loader
            .loadClass(ReintroducedFaultTest.class.getName())
            .getDeclaredMethod("runSeed", long.class);
    runFaultySeed.setAccessible(true);
    LongPredicate showsFault =
        seed ->
            catchThrowable(() -> runFaultySeed.invoke(null, seed))
                    instanceof InvocationTargetException failure
                && String.valueOf(failure.getCause().getMessage()).startsWith(messagePrefix);
    OptionalLong failingSeed = OptionalLong.empty();
    for (long first = 0;
        first < MAX_SEED_COUNT && failingSeed.isEmpty();
        first += PARALLEL_SEED_COUNT) {
      failingSeed =
          LongStream.range(first, first + PARALLEL_SEED_COUNT)
              .parallel()
              .filter(showsFault)
              .findFirst();
    }
    loader.assertAllReplaced();
    assertThat(failingSeed).as("a seed that fails with %s", messagePrefix).isPresent();
    runSeed(failingSeed.getAsLong());
  }
}
