package io.headwater.simulation.sites;

import static io.headwater.simulation.sites.DurableLinearizableSource.hashChange;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.partition.AppliedHeader;
import io.headwater.partition.StagedChange;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Decorates a node's store, so that {@link CommitHistory} sees every batch that it applies. */
final class ObservedStores {
  /** Handles the calls of a decorated interface. */
  interface Interceptor {
    Object handleCall(String methodName, Object[] arguments, Supplier<Object> proceed);
  }

  /** The bytes before the client's key in a row key of {@link Table#UNRESOLVED_WRITES}. */
  private static final int UNRESOLVED_WRITE_PREFIX_BYTES = 36;

  private ObservedStores() {}

  static NodeStore observeStore(NodeStore store, Site site, Deployment deployment) {
    return decorate(
        NodeStore.class,
        store,
        (methodName, arguments, proceed) -> {
          Object result = proceed.get();
          if (result instanceof PartitionStore opened
              && (int) arguments[0] < deployment.parameters.partitionCount()) {
            return observePartition(
                deployment.storeDecorator.apply(opened),
                deployment.history.getLog(site, (int) arguments[0]),
                deployment);
          }
          return result instanceof PartitionStore opened
                  && (int) arguments[0] == SiteLayout.METADATA_GROUP_ID
              ? observeMetadata(opened, site, deployment.operator.endedCommands)
              : result;
        });
  }

  private static PartitionStore observeMetadata(
      PartitionStore store, Site site, EndedCommandNeverActs checker) {
    Interceptor commitObserver =
        (methodName, arguments, proceed) -> {
          if (methodName.equals("commit") && checker.enabled) {
            decodeDocument((byte[]) arguments[0])
                .ifPresent(document -> checker.checkDocument(site, document));
          }
          return proceed.get();
        };
    return decorate(
        PartitionStore.class,
        store,
        (_, _, proceed) -> {
          Object result = proceed.get();
          return result instanceof StoreBatch batch
              ? decorate(StoreBatch.class, batch, commitObserver)
              : result;
        });
  }

  /** The document follows a version byte, a term and an index. */
  private static Optional<SiteMetadata> decodeDocument(byte[] header) {
    var reader = new ByteReader(header);
    var _ = reader.readByte();
    var _ = reader.readVarint();
    var _ = reader.readVarint();
    return Optional.ofNullable(
        reader.readNullable(input -> Json.decodeValue(input.readSizedBytes(), SiteMetadata.class)));
  }

  /** Returns a {@code type} whose calls {@code interceptor} may pass on to {@code target}. */
  static <T> T decorate(Class<T> type, T target, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                interceptor.handleCall(
                    method.getName(), arguments, () -> invokeMethod(method, target, arguments))));
  }

  private static PartitionStore observePartition(
      PartitionStore store, PartitionLog log, Deployment deployment) {
    return decorate(
        PartitionStore.class,
        store,
        (methodName, _, proceed) -> {
          if (methodName.equals("installRestoredCopy")) {
            long startIndex = AppliedHeader.loadHeader(store).index();
            Object result = proceed.get();
            recordRestoredKeys(store, log, startIndex, deployment.history);
            return result;
          }
          if (methodName.equals("finishImport")) {
            deployment.log.countEvent("Raft snapshots installed");
          }
          Object result = proceed.get();
          return result instanceof StoreBatch batch
              ? observeBatch(batch, store, log, deployment)
              : result;
        });
  }

  private static void recordRestoredKeys(
      PartitionStore store, PartitionLog log, long startIndex, CommitHistory history) {
    List<CommitHistory.KeyChange> changes =
        history.partitions.get(log.partition).keys.stream()
            .map(key -> new CommitHistory.KeyChange(key.key, store.getState(key.key)))
            .filter(change -> change.next() != null)
            .toList();
    history.recordBatch(
        log, startIndex, changes, AppliedHeader.loadHeader(store), store.getTombstoneBytes());
  }

  private static StoreBatch observeBatch(
      StoreBatch batch, PartitionStore store, PartitionLog log, Deployment deployment) {
    long startIndex = AppliedHeader.loadHeader(store).index();
    List<CommitHistory.KeyChange> changes = new ArrayList<>();
    Deque<CommitHistory.KeyChange> recorded = new ArrayDeque<>(listPublishedChanges(store));
    Map<Key, KeyState> batchStates = new HashMap<>();
    Consumer<CommitHistory.KeyChange> addWrite =
        change -> {
          if (recorded.isEmpty()) {
            changes.add(change);
          } else {
            assertThat(hashChange(change)).isEqualTo(hashChange(recorded.remove()));
          }
        };
    Set<Key> adoptedKeys = new HashSet<>();
    return decorate(
        StoreBatch.class,
        batch,
        (methodName, arguments, proceed) -> {
          Object result = proceed.get();
          switch (methodName) {
            case "changeKey" -> {
              var key = (Key) arguments[0];
              var next = (KeyState) arguments[2];
              if (next != null) {
                addWrite.accept(new CommitHistory.KeyChange(key, next));
              } else {
                KeyState purged = batchStates.getOrDefault(key, store.getState(key));
                assertThat(purged.record()).as("the purged record of key=%s", key).isNull();
                boolean superseded = recorded.stream().anyMatch(change -> change.key().equals(key));
                changes.add(new CommitHistory.KeyChange(key, null, purged.metadata(), superseded));
                if (!recorded.isEmpty()) {
                  deployment.log.countEvent("tombstones purged during a publication");
                }
              }
              batchStates.put(key, next);
            }
            case "commit" -> {
              log.adoptedKeys = adoptedKeys;
              List<CommitHistory.KeyChange> published = listPublishedChanges(store);
              published.forEach(addWrite);
              assertThat(recorded).as("published changes that have disappeared").isEmpty();
              deployment.history.recordBatch(
                  log,
                  startIndex,
                  changes,
                  AppliedHeader.loadHeader(store),
                  store.getTombstoneBytes());
              if (!published.isEmpty()) {
                // Random reads would rarely fall between a publication and the last move.
                deployment.clients.readAtAllNodes(
                    log.site, deployment.history.getKey(published.getLast().key()));
              }
            }
            case "deleteRow" -> {
              if (arguments[0] == Table.STAGED_CHANGES) {
                deployment.log.countEvent("published staged changes");
              }
            }
            case "putRow" -> {
              if (arguments[0] == Table.ADOPTED_KEYS) {
                byte[] rowKey = (byte[]) arguments[1];
                adoptedKeys.add(new Key(Arrays.copyOfRange(rowKey, Long.BYTES, rowKey.length)));
              } else if (arguments[0] == Table.UNRESOLVED_WRITES) {
                recordUnresolvedWrite(
                    log.site, (byte[]) arguments[1], (byte[]) arguments[2], deployment.history);
              } else if (arguments[0] == Table.QUEUE) {
                log.maxQueueRowBytes =
                    Math.max(log.maxQueueRowBytes, ((byte[]) arguments[2]).length);
              }
            }
            default -> {}
          }
          return result;
        });
  }

  /** The record follows a version byte in {@code value}. */
  private static void recordUnresolvedWrite(
      Site site, byte[] rowKey, byte[] value, CommitHistory history) {
    var key = new Key(Arrays.copyOfRange(rowKey, UNRESOLVED_WRITE_PREFIX_BYTES, rowKey.length));
    var reader = new ByteReader(value);
    var _ = reader.readByte();
    history.silentLoss.recordStoredRow(
        site, history.getKey(key), reader.readNullable(ByteReader::readSizedBytes));
  }

  /**
   * Returns the staged changes that reads already see. They count as changes of the batch that
   * publishes them; apart from purges of tombstones, the next changes of the store must be these,
   * in this order.
   */
  private static List<CommitHistory.KeyChange> listPublishedChanges(PartitionStore store) {
    List<CommitHistory.KeyChange> changes = new ArrayList<>();
    LeafRange leaves = AppliedHeader.loadHeader(store).state().publishingLeaves();
    if (leaves != null) {
      StagedChange.scanChanges(
          store,
          leaves,
          null,
          (key, change) ->
              changes.add(
                  new CommitHistory.KeyChange(key, change.computeState(key, store.getState(key)))));
    }
    return changes;
  }

  private static Object invokeMethod(Method method, Object target, Object[] arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      if (failure.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new AssertionError(failure.getCause());
    } catch (IllegalAccessException failure) {
      throw new LinkageError(failure.getMessage(), failure);
    }
  }
}
