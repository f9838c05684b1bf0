package io.headwater.workload.peers;

import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import java.util.List;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisMovedDataException;

/** A client of Headwater, Valkey or Kvrocks. */
final class RespStoreClient implements StoreClient {
  private final Connection connection;
  private final List<CommandArguments> durabilityCommands;

  /** {@code durabilityCommands} follow each pipeline of writes. */
  RespStoreClient(int port, CommandArguments... durabilityCommands) {
    connection = new Connection(PeerBenchmark.HOST, findPrimaryPort(port));
    connection.setSoTimeout(60_000);
    this.durabilityCommands = List.of(durabilityCommands);
  }

  private static int findPrimaryPort(int port) {
    try (var seed = new Connection(PeerBenchmark.HOST, port)) {
      seed.executeCommand(new CommandArguments(Command.GET).add("key"));
      return port;
    } catch (JedisMovedDataException moved) {
      return moved.getTargetNode().getPort();
    }
  }

  @Override
  public void sendWrites(GameWorkload workload, List<Write> writes) {
    for (Write write : writes) {
      byte[] key = workload.buildKey(write);
      connection.sendCommand(
          switch (write.type()) {
            case SET_PROFILE, SET_MATCH ->
                new CommandArguments(Command.SET).add(key).add(workload.buildValue(write));
            case HSET_INVENTORY ->
                new CommandArguments(Command.HSET)
                    .add(key)
                    .addObjects(
                        List.of(
                            write.version() == 0
                                ? workload.getData().buildInventoryFields(write.id(), 0)
                                : workload.buildChangedFields(write)));
            case DEL_MATCH -> new CommandArguments(Command.DEL).add(key);
          });
    }
    durabilityCommands.forEach(connection::sendCommand);
    var _ = readReplies(writes.size() + durabilityCommands.size());
  }

  @Override
  public List<byte[]> readValues(List<byte[]> keys) {
    keys.forEach(key -> connection.sendCommand(Command.GET, key));
    return readReplies(keys.size()).stream().map(byte[].class::cast).toList();
  }

  private List<Object> readReplies(int replyCount) {
    List<Object> replies = connection.getMany(replyCount);
    for (Object reply : replies) {
      if (reply instanceof RuntimeException error) {
        throw error;
      }
    }
    return replies;
  }

  @Override
  public void close() {
    connection.close();
  }
}
