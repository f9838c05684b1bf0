package io.headwater.simulation.sites;

/**
 * A site that has lost its data, or has not received it yet, answers no client and is not ready. A
 * partition has its data from its creation at the first source, or once it has equalled a source.
 */
final class NoAnswerWithoutData {
  private NoAnswerWithoutData() {}

  /** Checks a successful {@code operation}. */
  static void checkAnswer(ClientOperation operation, RunLog log) {
    if (!operation.partitionLog.hasData) {
      log.reportViolation(
          NoAnswerWithoutData.class,
          "%s succeeded with role=%s before the site had its data"
              .formatted(operation, operation.partitionLog.role));
    }
  }

  static void checkReadiness(SiteNode node, CommitHistory history) {
    if (!history.hasData(node.site) && node.core.isReady()) {
      history.log.reportViolation(
          NoAnswerWithoutData.class, node + " is ready before its site has its data");
    }
  }
}
