package io.headwater.resp;

import io.headwater.command.CommandTable;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What all connections of a server share. Thread-safe. */
final class ServerState {
  final KeyValueService service;
  final Supplier<Topology> topology;
  final ClientLimits limits;
  final ClientMetrics metrics;
  final CommandTable commands = ServerCommands.createTable();
  final AtomicLong lastSessionId = new AtomicLong();
  final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  final long startNanos = System.nanoTime();

  ServerState(
      KeyValueService service,
      Supplier<Topology> topology,
      ClientLimits limits,
      ClientMetrics metrics) {
    this.service = service;
    this.topology = topology;
    this.limits = limits;
    this.metrics = metrics;
  }
}
