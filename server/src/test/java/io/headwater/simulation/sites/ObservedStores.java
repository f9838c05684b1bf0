package io.headwater.simulation.sites;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Decorates a node's store, so that {@link CommitHistory} sees every batch that it applies. */
final class ObservedStores {
  /** Handles the calls of a decorated interface. */
  interface Interceptor {
    Object handleCall(String methodName, Object[] arguments, Supplier<Object> proceed);
  }

  private ObservedStores() {}

  static NodeStore observeStore(NodeStore store, SiteNode node, Deployment deployment) {
    Site site = node.site;
    return decorate(
        NodeStore.class,
        store,
        (methodName, arguments, proceed) -> {
          Object result = proceed.get();
          if (result instanceof PartitionStore opened
              && (int) arguments[0] < deployment.parameters.partitionCount()) {
            node.openedStores.put((int) arguments[0], opened);
            return observePartition(
                deployment.storeDecorator.apply(
                    CompleteListings.observeStore(opened, deployment.log)),
                deployment.history.getLog(site, (int) arguments[0]),
                deployment);
          }
          return result instanceof PartitionStore opened
                  && (int) arguments[0] == SiteLayout.METADATA_GROUP_ID
              ? observeMetadata(opened, site, deployment)
              : result;
        });
  }

  private static PartitionStore observeMetadata(
      PartitionStore store, Site site, Deployment deployment) {
    EndedCommandNeverActs checker = deployment.operator.endedCommands;
    Interceptor commitObserver =
        (methodName, arguments, proceed) -> {
          if (methodName.equals("commit")) {
            decodeDocument((byte[]) arguments[0])
                .ifPresent(
                    document -> {
                      if (checker.enabled) {
                        checker.checkDocument(site, document);
                      }
                      deployment.history.recordDocument(site, document);
                    });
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

  /**
   * Returns {@code store} with snapshots that each have an interceptor from {@code
   * interceptorFactory}.
   */
  static PartitionStore decorateSnapshots(
      PartitionStore store, Function<PartitionSnapshot, Interceptor> interceptorFactory) {
    return decorate(
        PartitionStore.class,
        store,
        (_, _, proceed) -> {
          Object result = proceed.get();
          return result instanceof PartitionSnapshot snapshot
              ? decorate(PartitionSnapshot.class, snapshot, interceptorFactory.apply(snapshot))
              : result;
        });
  }

  /** Returns {@code store} as if its index of recent changes were always trimmed. */
  static PartitionStore trimRecentChanges(PartitionStore store) {
    return decorateSnapshots(
        store,
        _ ->
            (methodName, _, proceed) ->
                methodName.equals("scanChangedKeys") ? false : proceed.get());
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
            ReplicaState before = ReplicaState.loadState(store);
            Object result = proceed.get();
            deployment.history.recordBatch(log, before, store, List.of());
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

  private static StoreBatch observeBatch(
      StoreBatch batch, PartitionStore store, PartitionLog log, Deployment deployment) {
    ReplicaState before = ReplicaState.loadState(store);
    List<CommitHistory.KeyChange> changes = new ArrayList<>();
    return decorate(
        StoreBatch.class,
        batch,
        (methodName, arguments, proceed) -> {
          Object result = proceed.get();
          switch (methodName) {
            case "changeKey" -> {
              var write = (KeyWrite) arguments[0];
              KeyState next = deployment.history.bases.resolveWrite(write);
              if (!write.key().hasSuffix()) {
                changes.add(new CommitHistory.KeyChange(write.key(), next));
              } else {
                deployment.log.countEvent("pages applied");
              }
            }
            case "commit" -> {
              deployment.history.recordBatch(log, before, store, changes);
              if (!log.isSource() && !log.isStreaming() && log.hasData && !changes.isEmpty()) {
                // Random reads would rarely fall between the steps of a repair.
                deployment.clients.readAtAllNodes(
                    log.site, deployment.history.getKey(changes.getLast().key()));
              }
            }
            case "putRow" -> {
              if (arguments[0] == Table.QUEUE) {
                log.maxQueueRowBytes =
                    Math.max(log.maxQueueRowBytes, ((byte[]) arguments[2]).length);
              }
            }
            default -> {}
          }
          return result;
        });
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
