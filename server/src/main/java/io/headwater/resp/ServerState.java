package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.PartitionScan;
import io.headwater.command.Task;
import io.headwater.config.ClientLimits;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.script.ScriptCache;
import io.headwater.script.ScriptEngine;
import io.headwater.security.NodeSecurity;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all connections of a server share. Thread-safe. */
final class ServerState {
  final KeyValueService service;
  final CrossSiteService crossSite;
  final Supplier<Topology> topology;
  final PartitionScan.Forwarder scanForwarder;
  final ScanScope scanScope;
  final MessageBroker broker;
  final KeyWaiters keyWaiters = new KeyWaiters();
  final SiteWaits siteWaits;
  final ExpirySampler expirySampler;
  final SlowLog slowLog = new SlowLog();
  final ClientLimits limits;
  final @Nullable NodeSecurity security;
  final ClientMetrics metrics;
  final CommandTable commands = ServerCommands.createTable();
  final ScriptCache scriptCache = new ScriptCache();
  final ScriptEngine scriptEngine = new ScriptEngine();
  final KeylessScriptRunner keylessScriptRunner = new KeylessScriptRunner();

  /** Hashes the keys of large requests. Each connection has at most one in the queue. */
  final ThreadPoolExecutor keyExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("request-keys").daemon().factory());

  final AtomicLong readAheadBytes = new AtomicLong();
  final AtomicLong lastSessionId = new AtomicLong();
  final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  final long startNanos = System.nanoTime();

  ServerState(
      KeyValueService service,
      CrossSiteService crossSite,
      PartitionScan.Forwarder scanForwarder,
      MessageBroker broker,
      Supplier<Topology> topology,
      ClientLimits limits,
      @Nullable NodeSecurity security,
      ClientMetrics metrics,
      Scheduler scheduler,
      Clock clock) {
    siteWaits =
        new SiteWaits(crossSite, () -> topology.get().partitions().size(), scheduler, clock);
    expirySampler = new ExpirySampler(service, scheduler, clock);
    this.service = service;
    this.crossSite = crossSite;
    this.topology = topology;
    this.scanForwarder = scanForwarder;
    this.scanScope = new ScanScope(topology, scanForwarder, System::nanoTime);
    this.broker = broker;
    this.limits = limits;
    this.security = security;
    this.metrics = metrics;
  }

  /** Returns the task of a data command or a script. */
  Task createTask(Command command, Arguments arguments) {
    return command.handler() instanceof ServerCommands.TaskHandler handler
        ? handler.createTask(this, arguments)
        : new Invocation(command, arguments);
  }
}
