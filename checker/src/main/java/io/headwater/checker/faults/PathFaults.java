package io.headwater.checker.faults;

import io.headwater.checker.load.Site;
import java.io.IOException;
import java.util.List;

/** Cuts of the path between the source and one sink, around which the sites must route. */
final class PathFaults {
  private final FaultContext context;
  private final Operator operator;
  private final Site source;
  private final Site sink;

  PathFaults(FaultContext context, Site source) {
    this.context = context;
    operator = context.operator();
    this.source = source;
    sink = context.shuffleSinks(source).getFirst();
  }

  /**
   * Requires the sink to stream during the cut, and in half of the runs switches over to it.
   * Returns the new source.
   */
  Site cutPath(boolean oneWay) throws IOException, InterruptedException {
    List<Site> ends = operator.shuffleList(List.of(source, sink));
    operator.printProgress(
        "  path from %s to %s".formatted(ends.getFirst().name(), ends.getLast().name()));
    boolean reset = !oneWay && operator.random().nextBoolean();
    context.deployment().cutPath(ends.getFirst().name(), ends.getLast().name(), oneWay, reset);
    waitUntilRelayed();
    operator.awaitRecovery(source);
    context.sleepRandomly(1);
    Site newSource = operator.random().nextBoolean() ? sink : source;
    if (!newSource.equals(source)) {
      operator.runSwitchover(source, sink);
      context.sleepRandomly(0.5);
    }
    context.deployment().healAllLinks();
    return newSource;
  }

  /** Waits until each source node reaches the sink, and reports that its direct path is down. */
  private void waitUntilRelayed() throws IOException, InterruptedException {
    operator.waitForStatus(
        source,
        status ->
            status
                .required("nodes")
                .valueStream()
                .flatMap(node -> node.path("links").valueStream())
                .filter(link -> link.path("site").asText().equals(sink.name()))
                .allMatch(
                    link ->
                        link.path("connected").asBoolean()
                            && !link.required("direct_connected").asBoolean()));
  }
}
