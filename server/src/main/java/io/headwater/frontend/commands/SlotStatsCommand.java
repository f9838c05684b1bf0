package io.headwater.frontend.commands;

import io.headwater.command.Arguments;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.connection.SlotTraffic;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology;
import io.headwater.record.Slots;
import io.headwater.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code CLUSTER SLOT-STATS}, for the slots that this node leads. Thread-safe. */
public final class SlotStatsCommand {
  private static final List<String> METRIC_NAMES =
      List.of("key-count", "cpu-usec", "network-bytes-in", "network-bytes-out");
  private static final int KEY_COUNT_INDEX = 0;

  /** {@code values} are in the order of {@link #METRIC_NAMES}. */
  private record Row(int slot, List<Long> values) {}

  private record Query(
      int firstSlot, int lastSlot, Comparator<Row> order, boolean orderedByKeyCount, int limit) {}

  private final NodeServices node;

  /** Key counts can need scans, so the queries of all connections run one at a time. */
  private CompletableFuture<?> lastCount = CompletableFuture.completedFuture(true);

  public SlotStatsCommand(NodeServices node) {
    this.node = node;
  }

  public void addCommands(ServerCommands table) {
    table.addAsyncCommand(
        "cluster|slot-stats",
        -4,
        Access.NONE,
        KeyPositions.NONE,
        (session, arguments, request) -> {
          Query query = parseQuery(arguments);
          session
              .getConnection()
              .getSequencer()
              .runAfterEffects(request, () -> runQuery(session, request, query));
        });
  }

  private void runQuery(Session session, Request request, Query query) {
    Topology topology = node.getTopology();
    List<Row> rows =
        IntStream.rangeClosed(query.firstSlot(), query.lastSlot())
            .filter(slot -> Routing.chooseNode(topology, slot, false) == Routing.Route.LOCAL)
            .mapToObj(this::createRow)
            .sorted(query.order())
            .limit(query.orderedByKeyCount() ? Slots.SLOT_COUNT : query.limit())
            .toList();
    Futures.endChain(
        countKeys(topology, rows)
            .whenCompleteAsync(
                (keyCounts, failure) -> {
                  if (failure == null) {
                    writeRows(addKeyCounts(rows, keyCounts, query), request.getReply());
                    request.chargeReplyOrFail(session.getConnection().getMemory());
                    session.finishRequest(request);
                  } else {
                    session.failRequest(
                        request,
                        "TRYAGAIN A partition of this node has no leader or lacks its data");
                  }
                },
                session.getConnection().getScheduler()));
  }

  private Row createRow(int slot) {
    SlotTraffic.Totals totals = node.metrics().getSlotTraffic().getTotals(slot);
    return new Row(
        slot,
        List.of(0L, totals.executionNanos() / 1000, totals.bytesReceived(), totals.bytesSent()));
  }

  private synchronized CompletableFuture<Map<Integer, Long>> countKeys(
      Topology topology, List<Row> rows) {
    SortedMap<Integer, BitSet> slotsByPartition = new TreeMap<>();
    for (Row row : rows) {
      slotsByPartition
          .computeIfAbsent(Routing.getPartition(topology, row.slot()), _ -> new BitSet())
          .set(row.slot());
    }
    Map<Integer, Long> keyCounts = new HashMap<>();
    CompletableFuture<?> step = lastCount.handle((_, _) -> true);
    for (Map.Entry<Integer, BitSet> slots : slotsByPartition.entrySet()) {
      step =
          step.thenCompose(_ -> node.service().countKeysBySlot(slots.getKey(), slots.getValue()))
              .thenAccept(keyCounts::putAll);
    }
    lastCount = step;
    return step.thenApply(_ -> keyCounts);
  }

  private static List<Row> addKeyCounts(List<Row> rows, Map<Integer, Long> keyCounts, Query query) {
    return rows.stream()
        .map(
            row -> {
              List<Long> values = new ArrayList<>(row.values());
              values.set(KEY_COUNT_INDEX, keyCounts.getOrDefault(row.slot(), 0L));
              return new Row(row.slot(), values);
            })
        .sorted(query.order())
        .limit(query.limit())
        .toList();
  }

  private static void writeRows(List<Row> rows, ReplyWriter reply) {
    reply.writeArrayHeader(rows.size());
    for (Row row : rows) {
      reply.writeArrayHeader(2);
      reply.writeInteger(row.slot());
      reply.writeMapHeader(METRIC_NAMES.size());
      for (int index = 0; index < METRIC_NAMES.size(); index++) {
        reply.writeEntry(METRIC_NAMES.get(index), row.values().get(index));
      }
    }
  }

  private static Query parseQuery(Arguments arguments) {
    if (arguments.isKeyword(2, "orderby")) {
      return parseOrder(arguments);
    }
    if (!arguments.isKeyword(2, "slotsrange") || arguments.getCount() != 5) {
      throw new CommandException(
          "ERR unknown subcommand or wrong number of arguments for 'slot-stats'. Try CLUSTER HELP.");
    }
    String rangeError = "ERR Invalid or out of range slot";
    int firstSlot = parseInteger(arguments, 3, 0, Slots.SLOT_COUNT - 1, rangeError);
    int lastSlot = parseInteger(arguments, 4, 0, Slots.SLOT_COUNT - 1, rangeError);
    if (firstSlot > lastSlot) {
      throw new CommandException(
          "ERR Start slot number %d is greater than end slot number %d"
              .formatted(firstSlot, lastSlot));
    }
    return new Query(
        firstSlot, lastSlot, Comparator.comparingInt(Row::slot), false, Slots.SLOT_COUNT);
  }

  private static Query parseOrder(Arguments arguments) {
    int metricIndex = METRIC_NAMES.indexOf(arguments.getKeyword(3));
    if (metricIndex < 0) {
      throw new CommandException("ERR Unrecognized sort metric for ORDERBY.");
    }
    int limit = Slots.SLOT_COUNT;
    boolean descending = true;
    Set<Boolean> filterTypes = new HashSet<>();
    for (int index = 4; index < arguments.getCount(); index++) {
      boolean isLimit = arguments.isKeyword(index, "limit") && index + 1 < arguments.getCount();
      if (isLimit) {
        String error = "ERR Limit has to lie in between 1 and 16384 (maximum number of slots).";
        limit = parseInteger(arguments, ++index, 1, Slots.SLOT_COUNT, error);
      } else if (arguments.isKeyword(index, "asc") || arguments.isKeyword(index, "desc")) {
        descending = arguments.isKeyword(index, "desc");
      } else {
        throw new CommandException("ERR syntax error");
      }
      if (!filterTypes.add(isLimit)) {
        throw new CommandException("ERR Multiple filters of the same type are disallowed.");
      }
    }
    Comparator<Row> ascending = Comparator.comparingLong(row -> row.values().get(metricIndex));
    return new Query(
        0,
        Slots.SLOT_COUNT - 1,
        (descending ? ascending.reversed() : ascending).thenComparingInt(Row::slot),
        metricIndex == KEY_COUNT_INDEX,
        limit);
  }

  private static int parseInteger(
      Arguments arguments, int index, int minimum, int maximum, String errorMessage) {
    long value = arguments.parseLong(index, minimum, errorMessage);
    if (value > maximum) {
      throw new CommandException(errorMessage);
    }
    return (int) value;
  }
}
