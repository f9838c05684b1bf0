package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.binary.ZstdFrames;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes that another replica evaluated into the writes of one store batch. It applies a
 * delta only if the record is cached, which keeps the cache current and verifies the record. Only
 * {@link LoggedWrite.Operation#REBASE_BY_READ} and entries of earlier releases read the disk.
 */
public final class ChangeResolver {
  /** An element of a key's list of changes in the batch, newest first. */
  private record Resolved(Change change, KeyWrite write, @Nullable Resolved earlier) {}

  private final PartitionStore store;
  private final Map<Key, Resolved> newestChanges = new HashMap<>();

  public ChangeResolver(PartitionStore store) {
    this.store = store;
  }

  /** Throws {@link DamagedDataException} if this replica does not hold what the leader held. */
  public List<KeyWrite> resolveChanges(PartitionEntry entry) {
    List<Change> changes = entry.decodeChanges();
    long recordBytes = 0;
    for (Change change : changes) {
      recordBytes += change.recordBytes();
    }
    EntryCosts.reserveChanges(changes.size(), recordBytes);
    var reader = new ByteReader(entry.writes());
    List<KeyWrite> writes = new ArrayList<>(changes.size());
    for (Change change : changes) {
      Resolved earlier = newestChanges.get(change.key());
      KeyWrite write =
          entry.hasLoggedWrites()
              ? resolveWrite(change, LoggedWrite.readFrom(reader), earlier)
              : resolveFormerChange(change, reader, earlier);
      newestChanges.put(change.key(), new Resolved(change, write, earlier));
      writes.add(write);
    }
    return writes;
  }

  private KeyWrite resolveWrite(Change change, LoggedWrite logged, @Nullable Resolved earlier) {
    KeyMetadata next = logged.next();
    if (next == null) {
      return KeyWrite.createWhole(change.key(), logged.previous(), null);
    }
    return switch (logged.operation()) {
      case NONE -> KeyWrite.createWhole(change.key(), logged.previous(), new KeyState(next, null));
      case WHOLE -> createRebase(change, logged.previous(), next, logged.getPayload(change));
      case COMPRESSED_WHOLE ->
          createRebase(change, logged.previous(), next, decompressRecord(change))
              .withBaseFrame(change.payload());
      case REBASE_BY_READ ->
          createRebase(
              change, logged.previous(), next, applyDelta(loadState(change, earlier), change));
      case PATCH_FROM_BASE, PATCH_FROM_PREVIOUS -> resolvePatch(change, logged, next, earlier);
    };
  }

  private KeyWrite resolvePatch(
      Change change, LoggedWrite logged, KeyMetadata next, @Nullable Resolved earlier) {
    Key key = change.key();
    byte[] payload = logged.getPayload(change);
    boolean incremental = logged.operation() == LoggedWrite.Operation.PATCH_FROM_PREVIOUS;
    BasePatch patch = incremental ? null : new BasePatch(logged.baseId(), payload);
    KeyState held = earlier == null ? store.findCachedState(key) : findState(earlier.write);
    byte[] record = null;
    if (held != null) {
      record = verifyRecord(key, next, applyDelta(held, change));
      BasePatch heldPatch =
          earlier == null ? store.getBasePatch(key) : Objects.requireNonNull(earlier.write.patch());
      if (patch == null) {
        patch = KeyWrite.composePatch(heldPatch, payload);
      } else if (patch.baseId() != heldPatch.baseId()) {
        throw new DamagedDataException(
            "key=%s has baseId=%08x; the log expects %08x"
                .formatted(key, heldPatch.baseId(), patch.baseId()));
      }
    }
    return new KeyWrite(
        key, logged.previous(), next, null, patch, incremental ? payload : null, record);
  }

  /**
   * Resolves a change of an entry without {@link LoggedWrite}s. Its result is always a base, like
   * every record after the migration of a store, whichever entries that store had applied.
   */
  private KeyWrite resolveFormerChange(
      Change change, ByteReader replacedMetadata, @Nullable Resolved earlier) {
    KeyMetadata previous;
    byte[] record;
    if (change.kind() == Change.Kind.DELTA) {
      KeyState held = loadState(change, earlier);
      previous = held.metadata();
      record = applyDelta(held, change);
    } else {
      previous = replacedMetadata.readNullable(KeyMetadata::readFrom);
      record = change.kind() == Change.Kind.PUT ? change.payload() : null;
    }
    if (change.kind() == Change.Kind.PURGE) {
      return KeyWrite.createWhole(change.key(), previous, null);
    }
    Version lastTransaction =
        KeyMetadata.computeLastTransaction(previous, change.version(), change.transactional());
    KeyState next = KeyState.createState(change.key(), change.version(), lastTransaction, record);
    if (next.metadata().hash().getChecksum() != change.checksum()) {
      throw createChecksumException(change.key(), change.version());
    }
    return KeyWrite.createWhole(change.key(), previous, next);
  }

  /** Returns the state that {@code change} replaces. A snapshot keeps it out of the cache. */
  private KeyState loadState(Change change, @Nullable Resolved earlier) {
    Deque<Resolved> blindChanges = new ArrayDeque<>();
    Resolved known = earlier;
    while (known != null
        && known.change.kind() == Change.Kind.DELTA
        && known.write.record() == null) {
      blindChanges.push(known);
      known = known.earlier;
    }
    KeyState state;
    if (known != null) {
      state = findState(known.write);
    } else {
      try (PartitionSnapshot snapshot = store.openSnapshot()) {
        state = snapshot.getState(change.key());
      }
    }
    if (state == null) {
      throw createVersionException(change, null);
    }
    for (Resolved blind : blindChanges) {
      state =
          new KeyState(Objects.requireNonNull(blind.write.next()), applyDelta(state, blind.change));
    }
    return state;
  }

  private static @Nullable KeyState findState(KeyWrite write) {
    return write.next() == null || write.record() == null
        ? null
        : new KeyState(write.next(), write.record());
  }

  private static KeyWrite createRebase(
      Change change, @Nullable KeyMetadata previous, KeyMetadata next, byte[] record) {
    return KeyWrite.createWhole(
        change.key(), previous, new KeyState(next, verifyRecord(change.key(), next, record)));
  }

  private static byte[] decompressRecord(Change change) {
    try {
      return ZstdFrames.decompressFrame(change.payload());
    } catch (MalformedDataException exception) {
      throw createChecksumException(change.key(), change.version());
    }
  }

  private static byte[] applyDelta(KeyState held, Change change) {
    byte[] base = held.record();
    if (base == null || !held.metadata().version().equals(change.baseVersion())) {
      throw createVersionException(change, base == null ? null : held.metadata().version());
    }
    byte[] record = Change.tryApplyDelta(base, change.payload());
    if (record == null) {
      throw createChecksumException(change.key(), change.version());
    }
    return record;
  }

  private static byte[] verifyRecord(Key key, KeyMetadata metadata, byte[] record) {
    if (!RecordHash.computeHash(key, metadata.version(), record).equals(metadata.hash())) {
      throw createChecksumException(key, metadata.version());
    }
    return record;
  }

  private static DamagedDataException createVersionException(
      Change change, @Nullable Version heldVersion) {
    return new DamagedDataException(
        "key=%s has version=%s; the log expects %s"
            .formatted(change.key(), heldVersion, change.baseVersion()));
  }

  private static DamagedDataException createChecksumException(Key key, Version version) {
    return new DamagedDataException(
        "key=%s fails its checksum at version=%s".formatted(key, version));
  }
}
