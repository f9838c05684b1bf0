package io.headwater.simulation.sites;

import java.time.Duration;

/**
 * A site that has lost its data, or has not received it yet, answers no client and is not ready. A
 * partition has its data once each of its slot groups equals a state of a source.
 */
final class NoAnswerWithoutData {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  private NoAnswerWithoutData() {}

  static void checkAnswer(ClientOperation operation, RunLog log) {
    if (operation.succeeded && !operation.partitionLog.hasData) {
      log.reportViolation(
          NoAnswerWithoutData.class,
          "%s succeeded with role=%s before the site had its data"
              .formatted(operation, operation.partitionLog.role));
    }
  }

  static void checkReadiness(SiteNode node, CommitHistory history) {
    // A node that has outlived the site's last disk must first notice that its leader has stopped.
    boolean mayTrustStoppedLeader =
        node.processStartNanos < node.site.dataLossNanos
            && history.log.getNanoTime() - node.site.dataLossNanos < LEADER_TIMEOUT.toNanos();
    if (!history.hasData(node.site) && !mayTrustStoppedLeader && node.core.isReady()) {
      history.log.reportViolation(
          NoAnswerWithoutData.class, node + " is ready before its site has its data");
    }
  }
}
