package io.headwater.frontend.commands;

import io.headwater.command.Arguments;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The latest slow commands of this node, for {@code SLOWLOG}. Thread-safe. */
public final class SlowLog {
  public static final long THRESHOLD_MICROS = 10_000;
  static final int MAX_ENTRY_COUNT = 128;

  /** Under overload every command is slow, and recording all of them would add to the load. */
  private static final long MIN_INTERVAL_NANOS = 1_000_000;

  private static final int MAX_ARGUMENT_COUNT = 32;
  private static final int DEFAULT_REPLY_COUNT = 10;

  private record Entry(
      long id,
      long timeSeconds,
      long durationMicros,
      List<String> arguments,
      String address,
      String clientName) {}

  private final Clock clock;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long nextId;
  private volatile long lastEntryNanos;

  public SlowLog(Clock clock) {
    this.clock = clock;
    lastEntryNanos = clock.getNanoTime() - MIN_INTERVAL_NANOS;
  }

  public void addCommands(ServerCommands table, ServerCommands adminTable) {
    table.addQuery("slowlog|get", -2, (_, arguments, reply) -> writeEntries(arguments, reply));
    table.addQuery("slowlog|len", 2, (_, _, reply) -> reply.writeInteger(getEntryCount()));
    adminTable.addSessionCommand(
        "slowlog|reset",
        2,
        (_, _, reply) -> {
          clearEntries();
          reply.writeOk();
        });
  }

  /** Adds {@code request}, which has ended at {@code endNanos}, if it was slow. */
  public void recordRequest(Session session, Request request, long endNanos) {
    long durationNanos = endNanos - request.getReceivedNanos();
    Arguments arguments = request.getArguments();
    if (durationNanos >= THRESHOLD_MICROS * 1000
        && arguments != null
        && endNanos - lastEntryNanos >= MIN_INTERVAL_NANOS) {
      lastEntryNanos = endNanos;
      addEntry(session, arguments, durationNanos / 1000);
    }
  }

  private synchronized void addEntry(Session session, Arguments arguments, long durationMicros) {
    entries.addFirst(
        new Entry(
            nextId++,
            clock.getWallTime().getEpochSecond(),
            durationMicros,
            abbreviateArguments(arguments),
            session.getConnection().getRemoteAddress(),
            session.getSettings().getName()));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
  }

  private static List<String> abbreviateArguments(Arguments arguments) {
    int keptCount =
        arguments.getCount() > MAX_ARGUMENT_COUNT ? MAX_ARGUMENT_COUNT - 1 : arguments.getCount();
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < keptCount; index++) {
      String excerpt = arguments.getExcerpt(index);
      int omittedBytes = arguments.getBytes(index).length - excerpt.length();
      texts.add(omittedBytes == 0 ? excerpt : excerpt + "... (" + omittedBytes + " more bytes)");
    }
    if (keptCount < arguments.getCount()) {
      texts.add("... (" + (arguments.getCount() - keptCount) + " more arguments)");
    }
    return texts;
  }

  private synchronized int getEntryCount() {
    return entries.size();
  }

  private synchronized void clearEntries() {
    entries.clear();
  }

  private synchronized void writeEntries(Arguments arguments, ReplyWriter reply) {
    arguments.requireAtMost(3);
    long count =
        arguments.getCount() == 2
            ? DEFAULT_REPLY_COUNT
            : arguments.parseLong(2, -1, "ERR count should be greater than or equal to -1");
    List<Entry> selected = entries.stream().limit(count < 0 ? MAX_ENTRY_COUNT : count).toList();
    reply.writeArrayHeader(selected.size());
    for (Entry entry : selected) {
      reply.writeArrayHeader(6);
      reply.writeInteger(entry.id);
      reply.writeInteger(entry.timeSeconds);
      reply.writeInteger(entry.durationMicros);
      reply.writeArrayHeader(entry.arguments.size());
      entry.arguments.forEach(reply::writeBulk);
      reply.writeBulk(entry.address);
      reply.writeBulk(entry.clientName);
    }
  }
}
