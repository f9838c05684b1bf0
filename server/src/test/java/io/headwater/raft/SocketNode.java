package io.headwater.raft;

import io.headwater.runtime.Scheduler;
import io.headwater.runtime.SystemClock;
import io.headwater.runtime.ThreadScheduler;
import io.headwater.transport.NettyNetwork;
import io.headwater.transport.PeerMesh;
import io.headwater.wal.FileDisk;
import io.headwater.wal.LogEnvironment;
import io.headwater.wal.MappedHighWaterMark;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link RaftHost} on real threads, sockets and files. */
final class SocketNode implements AutoCloseable {
  final RaftHost host;
  final ThreadScheduler machineScheduler;
  private final NettyNetwork network;
  private final ThreadScheduler syncScheduler;
  private final ThreadScheduler ioScheduler;

  SocketNode(
      int nodeId,
      List<String> addresses,
      Path siteDirectory,
      RaftConfig config,
      Consumer<Throwable> fatalErrorHandler) {
    network = new NettyNetwork(fatalErrorHandler);
    machineScheduler = new ThreadScheduler("machine-" + nodeId, fatalErrorHandler);
    syncScheduler = new ThreadScheduler("sync-" + nodeId, fatalErrorHandler);
    ioScheduler = new ThreadScheduler("io-" + nodeId, fatalErrorHandler);
    Scheduler consensus = network.createScheduler("consensus-" + nodeId);
    var mesh = new PeerMesh("site", nodeId, network, consensus);
    for (int peerId = 0; peerId < addresses.size(); peerId++) {
      mesh.setNodeAddress(peerId, addresses.get(peerId));
    }
    mesh.listen(addresses.get(nodeId));
    Path directory = siteDirectory.resolve("node" + nodeId);
    var environment =
        new LogEnvironment(
            new FileDisk(directory),
            MappedHighWaterMark.openForDirectory(directory, siteDirectory),
            new SystemClock(),
            consensus,
            syncScheduler,
            ioScheduler);
    environment.highWaterMark().assignOwner(1, nodeId);
    host =
        new RaftHost(
            config,
            environment,
            task ->
                environment
                    .ioExecutor()
                    .execute(
                        () -> {
                          var _ = task.getAsLong();
                        }),
            mesh,
            new SplittableRandom());
  }

  @Override
  public void close() {
    host.close().orTimeout(60, TimeUnit.SECONDS).join();
    machineScheduler.close();
    network.close();
    syncScheduler.close();
    ioScheduler.close();
  }
}
