package io.headwater.simulation;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * TCP between simulated processes. Conditions and faults name hosts ({@link
 * SimulatedProcess#getHostName}), so they outlast restarts. An address is any string; it belongs to
 * the host that last listened on it. A partition reports no error and loses nothing: segments stall
 * until it heals, as they do in TCP.
 */
public final class SimulatedNetwork {
  /** The messages that hosts have sent. */
  public record Traffic(long messageCount, long byteCount) {}

  private record HostPair(String fromHost, String toHost) {}

  private record Binding(
      SimulatedProcess process,
      Scheduler scheduler,
      Function<Network.Connection, Network.Listener> acceptor,
      ProcessNetwork network) {}

  private final Simulator simulator;
  private final Map<HostPair, SimulatedPath> paths = new LinkedHashMap<>();
  private final Map<String, Binding> bindings = new HashMap<>();
  private final Set<String> poweredOffHosts = new HashSet<>();
  private final Set<String> refusedAddresses = new HashSet<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
  private long defaultLatencyNanos = 100_000;
  private long defaultJitterNanos = 100_000;

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Returns the network of {@code process}, and restores its host's power. */
  public Network attach(SimulatedProcess process) {
    if (poweredOffHosts.remove(process.getHostName())) {
      updatePower();
    }
    return new ProcessNetwork(process);
  }

  /** Sets the one-way delay of paths not used or configured yet. Both default to 0.1 ms. */
  public void setDefaultLatency(Duration latency, Duration jitter) {
    defaultLatencyNanos = latency.toNanos();
    defaultJitterNanos = jitter.toNanos();
  }

  /** Delays each direction by {@code latency} plus a random part of {@code jitter}. */
  public void setLatency(String firstHost, String secondHost, Duration latency, Duration jitter) {
    for (var path : List.of(getPath(firstHost, secondHost), getPath(secondHost, firstHost))) {
      path.latencyNanos = latency.toNanos();
      path.jitterNanos = jitter.toNanos();
    }
  }

  /** Sends everything from {@code fromHost} to {@code toHost} through {@code bottleneck}. */
  public void setBottleneck(String fromHost, String toHost, SimulatedBottleneck bottleneck) {
    getPath(fromHost, toHost).bottleneck = bottleneck;
  }

  /** Returns what has been sent on the paths whose sending and receiving host match. */
  public Traffic sumTraffic(BiPredicate<String, String> pathFilter) {
    List<SimulatedPath> matching =
        paths.values().stream()
            .filter(path -> pathFilter.test(path.fromHost, path.toHost))
            .toList();
    return new Traffic(
        matching.stream().mapToLong(path -> path.messageCount).sum(),
        matching.stream().mapToLong(path -> path.byteCount).sum());
  }

  /** Stalls the one direction from {@code fromHost} to {@code toHost}. */
  public void block(String fromHost, String toHost) {
    getPath(fromHost, toHost).blocked = true;
  }

  /** Undoes {@link #block}. */
  public void unblock(String fromHost, String toHost) {
    SimulatedPath path = getPath(fromHost, toHost);
    path.blocked = false;
    path.resumeIfUsable();
  }

  /** Stalls both directions between each of {@code firstHosts} and each of {@code secondHosts}. */
  public void partition(Collection<String> firstHosts, Collection<String> secondHosts) {
    for (String firstHost : firstHosts) {
      for (String secondHost : secondHosts) {
        if (!firstHost.equals(secondHost)) {
          block(firstHost, secondHost);
          block(secondHost, firstHost);
        }
      }
    }
  }

  /** Undoes {@link #partition}. */
  public void heal(Collection<String> firstHosts, Collection<String> secondHosts) {
    for (String firstHost : firstHosts) {
      for (String secondHost : secondHosts) {
        unblock(firstHost, secondHost);
        unblock(secondHost, firstHost);
      }
    }
  }

  /** Ends all partitions. */
  public void healAll() {
    for (SimulatedPath path : paths.values()) {
      path.blocked = false;
      path.resumeIfUsable();
    }
  }

  /** Fails both ends of all connections between two hosts, and loses the messages in flight. */
  public void resetConnections(String firstHost, String secondHost) {
    var affectedPaths = List.of(getPath(firstHost, secondHost), getPath(secondHost, firstHost));
    for (SimulatedConnection connection : openConnections) {
      if (affectedPaths.contains(connection.path)) {
        connection.dropSegments();
        connection.fail("connection reset");
      }
    }
  }

  /** Sets whether new connections to {@code address} are refused although a process listens. */
  public void setRefusing(String address, boolean refusing) {
    if (refusing) {
      refusedAddresses.add(address);
    } else {
      refusedAddresses.remove(address);
    }
  }

  /**
   * Crashes {@code process} silently: its peers notice nothing until a new process is attached for
   * the same host. After a plain {@link SimulatedProcess#crash} they see their connections close.
   */
  public void powerOff(SimulatedProcess process) {
    poweredOffHosts.add(process.getHostName());
    updatePower();
    for (SimulatedConnection connection : openConnections) {
      if (connection.path.fromHost.equals(process.getHostName())) {
        connection.dropSegments();
      }
    }
    process.crash();
  }

  private SimulatedPath getPath(String fromHost, String toHost) {
    return paths.computeIfAbsent(
        new HostPair(fromHost, toHost),
        _ -> {
          var path = new SimulatedPath(fromHost, toHost, defaultLatencyNanos, defaultJitterNanos);
          updatePower(path);
          return path;
        });
  }

  private void updatePower() {
    paths.values().forEach(this::updatePower);
  }

  private void updatePower(SimulatedPath path) {
    path.poweredOff =
        poweredOffHosts.contains(path.fromHost) || poweredOffHosts.contains(path.toHost);
    path.resumeIfUsable();
  }

  private final class ProcessNetwork implements Network {
    private final SimulatedProcess process;
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();

    ProcessNetwork(SimulatedProcess process) {
      this.process = process;
      process.addCrashListener(() -> List.copyOf(connections).forEach(Connection::close));
    }

    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      Binding previous = bindings.get(address);
      if (previous != null && !previous.process.isCrashed()) {
        throw new UncheckedIOException(new BindException("address " + address + " is in use"));
      }
      bindings.put(address, new Binding(process, scheduler, acceptor, this));
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      Binding binding = bindings.get(address);
      String remoteHost = binding == null ? process.getHostName() : binding.process.getHostName();
      SimulatedConnection client = createConnection(remoteHost, scheduler);
      client.setListener(listener);
      client.transmitSegment(0, () -> acceptConnection(address, client));
      return client;
    }

    private void acceptConnection(String address, SimulatedConnection client) {
      if (client.isClosed()) {
        return;
      }
      Binding binding = bindings.get(address);
      if (binding == null
          || binding.process.isCrashed()
          || refusedAddresses.contains(address)
          || !binding.process.getHostName().equals(client.path.toHost)) {
        simulator.scheduleAfterNanos(
            client.path.latencyNanos, () -> client.fail("connection to " + address + " refused"));
        return;
      }
      SimulatedConnection server =
          binding.network.createConnection(process.getHostName(), binding.scheduler);
      server.establish(client);
      server.transmitSegment(0, () -> client.establish(server));
      binding.scheduler.execute(() -> server.setListener(binding.acceptor.apply(server)));
    }

    private SimulatedConnection createConnection(String remoteHost, Scheduler scheduler) {
      var connection =
          new SimulatedConnection(
              simulator,
              getPath(process.getHostName(), remoteHost),
              scheduler,
              closed -> {
                connections.remove(closed);
                openConnections.remove(closed);
              });
      connections.add(connection);
      openConnections.add(connection);
      if (process.isCrashed()) {
        connection.close();
      }
      return connection;
    }
  }
}
