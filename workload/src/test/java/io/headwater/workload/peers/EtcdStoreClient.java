package io.headwater.workload.peers;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.options.GetOption;
import io.headwater.workload.GameData;
import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A client of etcd, which has no hashes: an inventory update puts only its changed fields. */
final class EtcdStoreClient implements StoreClient {
  /** The cheapest read of etcd, which is not linearizable. */
  private static final GetOption LOCAL_READ = GetOption.builder().withSerializable(true).build();

  private final Client client;
  private final KV store;

  EtcdStoreClient(int port) {
    client = Client.builder().endpoints("http://" + PeerBenchmark.HOST + ":" + port).build();
    store = client.getKVClient();
  }

  @Override
  public void sendWrites(GameWorkload workload, List<Write> writes) {
    // Concurrent requests have no order, so a write waits for the previous one of its key.
    Map<ByteSequence, CompletableFuture<?>> lastWrites = new HashMap<>();
    for (Write write : writes) {
      lastWrites.compute(
          ByteSequence.from(workload.buildKey(write)),
          (key, previous) ->
              previous == null
                  ? sendWrite(workload, key, write)
                  : previous.thenCompose(_ -> sendWrite(workload, key, write)));
    }
    lastWrites.values().forEach(CompletableFuture::join);
  }

  private CompletableFuture<?> sendWrite(GameWorkload workload, ByteSequence key, Write write) {
    if (write.type() == WriteType.HSET_INVENTORY && write.version() > 0) {
      byte[][] fields = workload.buildChangedFields(write);
      return store.put(
          key.concat(ByteSequence.from(fields[0])),
          ByteSequence.from(GameData.serializeFields(fields)));
    }
    byte[] value = workload.buildValue(write);
    return value == null ? store.delete(key) : store.put(key, ByteSequence.from(value));
  }

  @Override
  public List<byte[]> readValues(List<byte[]> keys) {
    var responses =
        keys.stream().map(key -> store.get(ByteSequence.from(key), LOCAL_READ)).toList();
    return responses.stream()
        .map(response -> response.join().getKvs().getFirst().getValue().getBytes())
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }
}
