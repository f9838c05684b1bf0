package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.load.Site;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs {@code verify}, and throws unless it shows that all sinks equal the source. */
public final class SinkVerifier {
  private static final String VERIFY_PATH = "/v1/verify";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Operator operator;

  public SinkVerifier(Operator operator) {
    this.operator = operator;
  }

  /** Throws on any difference, with or without a known gap. The load must have stopped. */
  public void verifyFinalState(Site source) throws IOException, InterruptedException {
    JsonNode report = operator.runCommand(source, VERIFY_PATH, Map.of());
    if (report.required("differing_partitions").asInt() > 0) {
      throw new IOException("verify found differences after the load stopped: " + report);
    }
  }

  /**
   * Throws at once on a difference without a known gap that {@code policy} accepts. A report with
   * known gaps is repeated. Within the operator's timeout after the first, one report must have
   * neither a gap nor a difference.
   */
  void verifyUnderLoad(Site source, GapPolicy policy) throws IOException, InterruptedException {
    // Selected once, so that the number of attempts does not change the seed's later faults.
    AdminClient client = operator.shuffleList(source.adminClients()).getFirst();
    List<Event.KnownGap> gaps = runVerify(source, client, policy, 1);
    long startNanos = System.nanoTime();
    for (int attemptNumber = 2; !gaps.isEmpty(); attemptNumber++) {
      Thread.sleep(RETRY_INTERVAL);
      List<Event.KnownGap> nextGaps = runVerify(source, client, policy, attemptNumber);
      if (System.nanoTime() - startNanos > operator.timeout().toNanos()) {
        throw new IOException(
            "verify gave no gap-free comparison within %d ms: %s"
                .formatted(operator.timeout().toMillis(), gaps));
      }
      gaps = nextGaps;
    }
  }

  /** Records and returns the known gaps of one report. */
  private List<Event.KnownGap> runVerify(
      Site source, AdminClient client, GapPolicy policy, int attemptNumber)
      throws IOException, InterruptedException {
    JsonNode report = operator.runCommand(source, client, VERIFY_PATH, Map.of());
    List<Event.KnownGap> gaps = parseGaps(report);
    if (report.required("differing_partitions").asInt()
        > gaps.stream().filter(Event.KnownGap::differing).count()) {
      throw new IOException("verify found differences without a known gap: " + report);
    }
    for (Event.KnownGap gap : gaps) {
      if (gap.differing()) {
        policy.requireOverflow(gap.partition());
      }
    }
    if (!gaps.isEmpty()) {
      operator.printProgress("  verify attempt " + attemptNumber + " reported known gaps: " + gaps);
      operator
          .recorder()
          .recordEvent(
              new Event.VerifyWithGaps(operator.recorder().getTimeMicros(), attemptNumber, gaps));
    }
    return gaps;
  }

  private static List<Event.KnownGap> parseGaps(JsonNode report) {
    List<Event.KnownGap> gaps = new ArrayList<>();
    for (JsonNode sink : report.required("sinks")) {
      for (JsonNode partition : sink.required("gap_partitions")) {
        gaps.add(
            new Event.KnownGap(
                sink.required("name").asText(),
                partition.asInt(),
                sink.required("partitions").valueStream().anyMatch(partition::equals)));
      }
    }
    return gaps;
  }
}
