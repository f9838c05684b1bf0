package io.headwater.workload.peers;

import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import java.util.List;

/** One connection to a store. Each method sends one pipeline and waits for all its replies. */
interface StoreClient extends AutoCloseable {
  /** Returns once a majority of the store's three processes has synced {@code writes}. */
  void sendWrites(GameWorkload workload, List<Write> writes);

  List<byte[]> readValues(List<byte[]> keys);

  @Override
  void close();
}
