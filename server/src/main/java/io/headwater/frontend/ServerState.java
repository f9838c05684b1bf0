package io.headwater.frontend;

import io.headwater.command.Command;
import io.headwater.command.CommandTable;
import io.headwater.command.PartitionScan;
import io.headwater.frontend.blocking.KeyWaiters;
import io.headwater.frontend.blocking.WaitCommand;
import io.headwater.frontend.commands.ClientListCommands;
import io.headwater.frontend.commands.ClusterCommands;
import io.headwater.frontend.commands.ConnectionCommands;
import io.headwater.frontend.commands.InfoCommands;
import io.headwater.frontend.commands.IntrospectionCommands;
import io.headwater.frontend.commands.SlotStatsCommand;
import io.headwater.frontend.commands.SlowLog;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.dispatch.KeyPreparer;
import io.headwater.frontend.dispatch.KeylessScriptRunner;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.pubsub.FanOutPacer;
import io.headwater.frontend.pubsub.MessageBroker;
import io.headwater.frontend.pubsub.PubSubCommands;
import io.headwater.frontend.scan.NodeScan;
import io.headwater.frontend.scan.ScanScope;
import io.headwater.frontend.scan.SiteFlush;
import io.headwater.frontend.scripting.ScriptCommands;
import io.headwater.frontend.scripting.ScriptContext;
import io.headwater.frontend.session.Authentication;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.transaction.TransactionState;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.script.ScriptCache;
import io.headwater.script.ScriptEngine;
import io.headwater.security.NodeSecurity;
import io.headwater.transport.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Assembles what all connections of a server share, and the command table. Thread-safe. */
final class ServerState implements AutoCloseable {
  final NodeServices node;
  final @Nullable NodeSecurity security;
  final ScanScope scanScope;
  final MessageBroker broker;
  final SlowLog slowLog;
  final ScriptContext scripts;
  final CommandTable commands;
  final KeyWaiters keyWaiters = new KeyWaiters();
  final KeylessScriptRunner keylessScriptRunner = new KeylessScriptRunner();
  final KeyPreparer keyPreparer = new KeyPreparer();
  final AtomicLong lastSessionId = new AtomicLong();
  final Set<Session> sessions = ConcurrentHashMap.newKeySet();

  /** {@code scheduler} runs the work that belongs to no connection. */
  ServerState(
      NodeServices node,
      @Nullable NodeSecurity security,
      PartitionScan.Forwarder scanForwarder,
      PeerNetwork peers,
      Scheduler scheduler) {
    this.node = node;
    this.security = security;
    Clock clock = node.clock();
    ClientMetrics metrics = node.metrics();
    scanScope = new ScanScope(node.topologies(), scanForwarder, clock::getNanoTime);
    broker =
        new MessageBroker(
            peers,
            node.topologies(),
            scheduler,
            new FanOutPacer(
                metrics::getUnsentMessageBytes,
                metrics::getMemoryBytes,
                node.limits().totalMemoryBytes(),
                clock));
    slowLog = new SlowLog(clock);
    scripts =
        new ScriptContext(
            new ScriptEngine(), new ScriptCache(), broker, keyWaiters, this::getCommands, clock);

    List<Command> rows = new ArrayList<>();
    var connectionRows = new ServerCommands("connection", rows);
    var slowRows = new ServerCommands("slow", rows);
    var adminRows = new ServerCommands(Authentication.ADMIN_CATEGORY, rows);
    ConnectionCommands.addCommands(connectionRows, node.service());
    ClientListCommands.addCommands(connectionRows, adminRows, sessions);
    IntrospectionCommands.addCommands(connectionRows, this::getCommands);
    WaitCommand.addCommands(connectionRows, node, scheduler);
    new InfoCommands(node, scheduler).addCommands(slowRows);
    new ClusterCommands(node, /* tls= */ security != null).addCommands(slowRows);
    new SlotStatsCommand(node).addCommands(slowRows);
    slowLog.addCommands(slowRows, adminRows);
    TransactionState.addCommands(
        new ServerCommands("transaction", rows), ClientSession::getTransaction);
    NodeScan.addCommands(new ServerCommands("keyspace", rows), node, scanScope, scanForwarder);
    SiteFlush.addCommands(adminRows, node, scanForwarder);
    ScriptCommands.addCommands(new ServerCommands("scripting", rows), scripts);
    PubSubCommands.addCommands(
        new ServerCommands("pubsub", rows), broker, ClientSession::getSubscriptions);
    commands = new CommandTable(rows);
  }

  @Override
  public void close() {
    keylessScriptRunner.close();
    keyPreparer.close();
    broker.close();
    scripts.engine().close();
  }

  private CommandTable getCommands() {
    return commands;
  }
}
