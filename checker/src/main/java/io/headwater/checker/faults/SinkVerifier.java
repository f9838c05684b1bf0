package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.load.Site;
import io.headwater.client.AdminClient;
import io.headwater.replication.stream.DivergenceLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

  /** Throws if a node has found a divergence, which fullsync may have repaired before a verify. */
  static void requireNoLoggedDivergence(List<Path> logFiles) throws IOException {
    for (Path logFile : logFiles) {
      if (Files.readString(logFile, StandardCharsets.ISO_8859_1).contains(DivergenceLog.MARKER)) {
        throw new IOException(logFile + " reports a partition that " + DivergenceLog.MARKER);
      }
    }
  }

  /**
   * Throws at once on a difference. With {@code smallBounds} a queue can overflow at any time, so a
   * partition with a known gap may differ. A report with known gaps is repeated: within the
   * operator's timeout after the first, one must have neither a gap nor a difference.
   */
  void verifyUnderLoad(Site source, boolean smallBounds) throws IOException, InterruptedException {
    // Selected once, so that the number of attempts does not change the seed's later faults.
    AdminClient client = operator.shuffleList(source.adminClients()).getFirst();
    List<Event.KnownGap> gaps = runVerify(source, client, smallBounds, 1);
    long startNanos = System.nanoTime();
    for (int attemptNumber = 2; !gaps.isEmpty(); attemptNumber++) {
      Thread.sleep(RETRY_INTERVAL);
      List<Event.KnownGap> nextGaps = runVerify(source, client, smallBounds, attemptNumber);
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
      Site source, AdminClient client, boolean smallBounds, int attemptNumber)
      throws IOException, InterruptedException {
    JsonNode report = operator.runCommand(source, client, VERIFY_PATH, Map.of());
    List<Event.KnownGap> gaps = parseGaps(report);
    if (report.required("differing_partitions").asInt()
        > gaps.stream().filter(Event.KnownGap::differing).count()) {
      throw new IOException("verify found differences without a known gap: " + report);
    }
    if (!smallBounds && gaps.stream().anyMatch(Event.KnownGap::differing)) {
      throw new IOException("verify found differences after the recovery: " + report);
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
