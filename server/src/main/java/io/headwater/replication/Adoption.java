package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.codec.Statement;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the changes of earlier epochs that a sink has shown and this source lacks, so that no
 * read at that sink goes back. For each key, the change with the higher origin wins, so a write of
 * the new epoch always does.
 */
final class Adoption {
  /**
   * Bounds the deletes of one entry, since a part of an offer can span any number of local keys.
   */
  private static final int MAX_UNLISTED_BYTES = 512 << 10;

  private final LeaderContext context;
  private final SinkTracker sink;
  private final SendWindow window;
  private final SinkMessage.Hello hello;
  private final Runnable onFinished;
  private long firstHash;
  private boolean absenceAdopted;

  /**
   * Set when purged tombstones make it impossible to tell which site has the newer state of a key.
   */
  private @Nullable Key undecidableKey;

  Adoption(
      LeaderContext context,
      SinkTracker sink,
      SendWindow window,
      SinkMessage.Hello hello,
      Runnable onFinished) {
    this.context = context;
    this.sink = sink;
    this.window = window;
    this.hello = hello;
    this.onFinished = onFinished;
    window.sendMessage(new SourceMessage.Pull(firstHash));
  }

  /**
   * A row of {@link Table#ADOPTED_KEYS} has the adopting epoch and the key as its key, and the
   * origin as its value.
   */
  static List<ReplicationControl.AdoptedKey> listAdoptedKeys(LeaderContext context, int limit) {
    List<ReplicationControl.AdoptedKey> keys = new ArrayList<>();
    if (!context.state().ownEpochs.isEmpty()) {
      context
          .getStore()
          .scanTable(
              Table.ADOPTED_KEYS,
              new ByteWriter().writeLong(context.state().ownEpochs.getFirst()).toByteArray(),
              (rowKey, value) ->
                  keys.size() < limit
                      && keys.add(
                          new ReplicationControl.AdoptedKey(
                              Arrays.copyOfRange(rowKey, Long.BYTES, rowKey.length),
                              Version.readFrom(new ByteReader(value)))));
    }
    return keys;
  }

  void receiveOffer(SinkMessage.Offer offer, List<Statement> statements) {
    if (context.getDirective().draining()) {
      // A switchover needs the position to stand still. The next source adopts instead.
      sink.closeSession();
      return;
    }
    List<Key> keys = Statements.getKeys(statements);
    statements.forEach(Statements::getWholeRecord);
    context.leader().prefetchKeys(keys);
    for (Statement statement : statements) {
      if (statement.origin().equals(Version.ZERO)) {
        adoptAbsence(Statements.getKey(statement), statement.version());
      } else {
        adoptChange(statement);
      }
    }
    firstHash =
        offer.keyHashes() == null
            ? offer.nextHash()
            : adoptUnlistedKeys(new LongOpenHashSet(offer.keyHashes()), offer.nextHash());
    // What was adopted before a refusal stays, and so does the doubt about its purged deletes.
    if (undecidableKey == null ? firstHash == 0 : absenceAdopted) {
      context.state().inheritedHorizon =
          Version.max(context.state().inheritedHorizon, hello.tombstoneHorizon());
    }
    window
        .getScope()
        .commitState(
            () -> {
              if (undecidableKey != null) {
                sink.refuseSession(
                    "tombstones were purged beyond replication.tombstone_max_bytes or by a reset, so it may have shown a newer state of key "
                        + undecidableKey
                        + "; discard its data with `sink reset`");
              } else if (firstHash == 0) {
                onFinished.run();
              } else {
                window.sendMessage(new SourceMessage.Pull(firstHash));
              }
            });
  }

  private void adoptChange(Statement statement) {
    Key key = Statements.getKey(statement);
    Version origin = statement.origin();
    byte[] record = Statements.getWholeRecord(statement);
    KeyState local = context.leader().getKeyState(key);
    boolean localLive = local != null && local.record() != null;
    if (local != null && !isOlder(local.metadata(), origin, record == null)) {
      // An adopted delete may stand for a purged one, which is newer than its origin says.
      if (localLive
          && record == null
          && !origin.equals(statement.version())
          && hello.tombstoneHorizon().isAfter(local.metadata().origin())) {
        undecidableKey = key;
      }
      return;
    }
    if (record != null && !localLive && context.getTombstoneHorizon().isAfter(origin)) {
      undecidableKey = key;
    } else {
      writeAdoptedChange(key, origin, record);
    }
  }

  private boolean isOlder(KeyMetadata local, Version origin, boolean delete) {
    if (local.origin().equals(Version.ZERO)) {
      return !context.state().history.isSupersededByAbsence(origin, local.version());
    }
    // A delete that was adopted by absence has the origin of the record that it removed.
    return origin.isAfter(local.origin())
        || (origin.equals(local.origin()) && delete && !local.isTombstone());
  }

  /**
   * The sink knows that {@code key} was absent at {@code position}, but not when it was deleted.
   */
  private void adoptAbsence(Key key, Version position) {
    KeyState local = context.leader().getKeyState(key);
    if (local == null || local.record() == null) {
      return;
    }
    Version origin = local.metadata().origin();
    if (hello.history().isSupersededByAbsence(origin, position)) {
      writeAdoptedChange(key, origin, null);
      absenceAdopted = true;
    } else if (hello.tombstoneHorizon().isAfter(origin)) {
      undecidableKey = key;
    }
  }

  /**
   * Treats each local key of the offered part that the sink lacks as absent at the sink's complete
   * position.
   *
   * @return the hash at which the next pull starts, or 0 after the last key
   */
  private long adoptUnlistedKeys(LongSet sinkKeyHashes, long endHash) {
    List<Key> unlistedKeys = new ArrayList<>();
    long[] byteCount = {0};
    context
        .getStore()
        .scanMetadata(
            new LeafRange(Key.getLeaf(firstHash), Key.LEAF_COUNT),
            (key, metadata) -> {
              if (Long.compareUnsigned(key.getHash(), endHash - 1) > 0) {
                return false;
              }
              if (Long.compareUnsigned(key.getHash(), firstHash) >= 0
                  && !metadata.isTombstone()
                  && !metadata.origin().isAfter(hello.position())
                  && !sinkKeyHashes.contains(key.getHash())) {
                unlistedKeys.add(key);
                byteCount[0] += key.getBytes().length + Fullsync.METADATA_BYTES_PER_KEY;
              }
              return byteCount[0] < MAX_UNLISTED_BYTES;
            });
    unlistedKeys.forEach(
        key ->
            adoptAbsence(
                key, hello.coverage().getCompletePosition(key.getLeaf(), hello.position())));
    return byteCount[0] < MAX_UNLISTED_BYTES ? endHash : unlistedKeys.getLast().getHash();
  }

  private void writeAdoptedChange(Key key, Version origin, byte @Nullable [] record) {
    context.leader().writeRecord(key, record, origin, true);
    ByteWriter value = new ByteWriter();
    origin.writeTo(value);
    context
        .leader()
        .changeRow(
            Table.ADOPTED_KEYS,
            new ByteWriter()
                .writeLong(context.state().epoch)
                .writeBytes(key.getBytes())
                .toByteArray(),
            value.toByteArray());
    context.state().adoptedKeyCount++;
    context.state().lastForeignPosition = context.leader().getState().position();
  }
}
