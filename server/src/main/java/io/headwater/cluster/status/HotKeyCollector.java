package io.headwater.cluster.status;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.HotKey;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Combines the busiest keys of a site's nodes. */
public final class HotKeyCollector {
  /**
   * The output of {@code hot-keys}.
   *
   * @param unansweredNodes the nodes whose requests are missing
   */
  public record Report(List<HotKey> keys, List<String> unansweredNodes) {}

  private static final Procedure<String, Report> GET_HOT_KEYS =
      new Procedure<>("get_hot_keys", String.class, Report.class);
  private static final int MAX_KEY_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMillis(800);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final CallClient calls;

  public HotKeyCollector(
      ControlContext context, MetadataGroup metadata, LeaderDirectory directory, CallClient calls) {
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
    this.calls = calls;
  }

  public static void registerHandler(CallServer server, LocalNode node) {
    server.registerProcedure(
        GET_HOT_KEYS,
        (_, _) ->
            CompletableFuture.completedFuture(
                new Report(node.listHotKeys(MAX_KEY_COUNT), List.of())));
  }

  /** Thread-safe. */
  public CompletableFuture<Report> listHotKeys() {
    return context.runOperation(
        () -> {
          List<Integer> nodeIds =
              metadata.getDocument().getNodeIds().stream().filter(directory::isReachable).toList();
          return calls
              .callNodes(GET_HOT_KEYS, "", nodeIds, TIMEOUT)
              .thenApply(results -> combineReports(results.values()));
        });
  }

  /** Followers serve reads too, so several nodes can report one key. */
  private Report combineReports(Map<Integer, Report> reportsByNode) {
    Map<String, Double> rates = new TreeMap<>();
    for (Report report : reportsByNode.values()) {
      report.keys().forEach(key -> rates.merge(key.key(), key.requestsPerSecond(), Double::sum));
    }
    return new Report(
        rates.entrySet().stream()
            .map(rate -> new HotKey(rate.getKey(), Math.ceil(10 * rate.getValue()) / 10))
            .sorted(Comparator.comparingDouble(HotKey::requestsPerSecond).reversed())
            .limit(MAX_KEY_COUNT)
            .toList(),
        metadata.getDocument().members().stream()
            .filter(member -> !reportsByNode.containsKey(member.nodeId()))
            .map(Member::name)
            .toList());
  }
}
