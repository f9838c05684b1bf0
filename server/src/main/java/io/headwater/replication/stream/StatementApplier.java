package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.Change;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.KeyReads;
import io.headwater.transport.ClusterVersionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** At a sink, turns the statements of one session into changes of the leader's entry. */
public final class StatementApplier {

  /** What a replayed key is charged to the background rate limit of a sink's leader. */
  public static final long THROTTLED_BYTES_PER_KEY = 1024;

  private static final int PAGE_SIZE = 1024;

  /**
   * A small statement can replace a large record, which the entry must keep, so the sender's packet
   * limits do not bound an entry. Above this size, a repair continues in the next entry, and a
   * streamed change of a group with a gap is left to the group's comparison. A record is kept only
   * once per repair, so continuous writes cannot keep the hashes different.
   */
  public static final long MAX_KEPT_BYTES = 4 << 20;

  /** Means that a statement has opened a gap that the source does not know of. */
  public static final int GAP_OPENED = -1;

  /** A key's state after {@code statement}. */
  private record Result(Key key, Statement statement, KeyState state) {}

  private final LeaderContext context;
  private final RepairTarget target;
  private final GroupRepairs repairs;
  private final DeferredDeletes deferredDeletes;
  private final PartitionLeader leader;
  private final KeyReferences references;

  /**
   * The keys of recent versions, by {@link KeyReferences#getIndex}, in pages that are allocated on
   * first use.
   */
  private final @Nullable Key[] @Nullable [] recentKeys;

  public StatementApplier(LeaderContext context, RepairTarget target, KeyReferences references) {
    this.context = context;
    this.target = target;
    this.repairs = new GroupRepairs(context);
    this.deferredDeletes = new DeferredDeletes(context, target);
    this.leader = context.leader();
    this.references = references;
    this.recentKeys = new Key[Math.ceilDiv(references.getWindowSize(), PAGE_SIZE)][];
    if (context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5) {
      context.getEntryBuilder().enableRecordCompression();
    }
  }

  public DeferredDeletes getDeferredDeletes() {
    return deferredDeletes;
  }

  /**
   * Adds to {@code reads} what applying {@code statements} to the corresponding {@code keys} reads.
   */
  public void addReads(
      List<Key> keys, List<Statement> statements, boolean streamed, KeyReads reads) {
    boolean deferring = deferredDeletes.hasCapacity(keys, statements, streamed);
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Statement statement = statements.get(index);
      reads.addKey(key, isDelta(statement) || keepsRecord(key, statement, deferring));
    }
  }

  /**
   * Returns the size of the published records that {@code statements} replace as a whole, and that
   * the entry must therefore keep.
   */
  public long estimateKeptBytes(List<Key> keys, List<Statement> statements, boolean streamed) {
    boolean exporting = context.state().incidents.export != null;
    boolean deferring = deferredDeletes.hasCapacity(keys, statements, streamed);
    List<Key> replacedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Statement statement = statements.get(index);
      if ((exporting || !isDelta(statement))
          && keepsRecord(keys.get(index), statement, deferring)) {
        replacedKeys.add(keys.get(index));
      }
    }
    leader.getPendingState().prefetchKeys(new KeyReads(List.of(), replacedKeys));
    long byteCount =
        replacedKeys.stream().mapToLong(leader.getPendingState()::getRecordBytes).sum();
    return Math.min(byteCount, MAX_KEPT_BYTES + Records.MAX_RECORD_BYTES) * (exporting ? 2 : 1);
  }

  /**
   * Advances the stream position. Returns false if that opened a gap that the source does not know
   * of.
   */
  boolean applyStream(SourceMessage.Stream stream, List<Statement> statements) {
    Version start = leader.getPendingState().getState().position();
    Version end = new Version(start.epoch(), start.sequence() + stream.changeCount());
    List<Key> keys = new ArrayList<>(statements.size());
    Version previous = start;
    for (Statement statement : statements) {
      if (!statement.version().isAfter(previous) || statement.version().isAfter(end)) {
        throw new MalformedDataException(
            "statement at version=%s is not in (%s, %s]"
                .formatted(statement.version(), previous, end));
      }
      previous = statement.version();
      keys.add(resolveKey(statement));
      rememberKey(keys.getLast(), statement, statement.version());
    }
    boolean deferring = deferredDeletes.hasCapacity(keys, statements, /* streamed= */ true);
    prefetchKeys(keys, statements, deferring);
    List<Result> results = computeStreamResults(stream, keys, statements);
    boolean complete = results != null;
    if (results != null) {
      long keptBytes = 0;
      for (Result result : results) {
        if (keptBytes <= MAX_KEPT_BYTES || !hasGap(result.key)) {
          KeyState deferred = deferredDeletes.removeDelete(result.key);
          if (deferred != null && deferred.metadata().version().isAfter(start)) {
            // The result was computed from this delete of the same packet.
            keptBytes += repairs.changeKey(result.key, deferred, null);
          }
          keptBytes += writeResult(result, deferring);
        }
      }
    } else {
      openGap(start);
    }
    leader.getEntryBuilder().setState(leader.getPendingState().getState().withPosition(end));
    return complete;
  }

  /**
   * Applies the repairs from {@code firstIndex} on. Returns the index at which the next entry must
   * continue, which is their number at the end, or {@link #GAP_OPENED}.
   */
  public int applyRepairs(
      List<Key> keys, List<Version> baseVersions, List<Statement> statements, int firstIndex) {
    Version position = target.getPosition();
    for (Statement statement : statements) {
      if (statement.version().isAfter(position)) {
        throw new MalformedDataException(
            "repair at version=%s is ahead of position=%s"
                .formatted(statement.version(), position));
      }
    }
    boolean deferring = deferredDeletes.hasCapacity(keys, statements, /* streamed= */ false);
    prefetchKeys(
        keys.subList(firstIndex, keys.size()),
        statements.subList(firstIndex, keys.size()),
        deferring);
    long keptBytes = 0;
    int index = firstIndex;
    for (; index < keys.size() && keptBytes <= MAX_KEPT_BYTES; index++) {
      Key key = keys.get(index);
      target.requireRepairable(key);
      rememberKey(key, statements.get(index), position);
      Result result =
          computeResult(key, null, statements.get(index), baseVersions.get(index), position);
      if (result != null) {
        var _ = deferredDeletes.removeDelete(key);
        keptBytes += writeResult(result, deferring);
      } else if (!hasGap(key)) {
        openGap(position);
        return GAP_OPENED;
      }
    }
    return index;
  }

  /** Reads the record of a key that is replaced as a whole only if its metadata shows one. */
  private void prefetchKeys(List<Key> keys, List<Statement> statements, boolean deferring) {
    KeyReads reads = new KeyReads();
    List<Key> replacedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Statement statement = statements.get(index);
      reads.addKey(keys.get(index), isDelta(statement));
      if (!isDelta(statement) && keepsRecord(keys.get(index), statement, deferring)) {
        replacedKeys.add(keys.get(index));
      }
    }
    leader.getPendingState().prefetchKeys(reads);
    replacedKeys.removeIf(key -> leader.getPendingState().getRecordBytes(key) == 0);
    leader.getPendingState().prefetchKeys(replacedKeys);
  }

  /**
   * Returns the results of a stream packet, or null if it must not be applied at all. A statement
   * that fails where there is a gap is left out, because the comparison of that range finds its
   * key.
   */
  private @Nullable List<Result> computeStreamResults(
      SourceMessage.Stream stream, List<Key> keys, List<Statement> statements) {
    Map<Key, Result> lastResults = new HashMap<>();
    List<Result> results = new ArrayList<>(keys.size());
    int checksum = 0;
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Statement statement = statements.get(index);
      Result result =
          computeResult(
              key, lastResults.get(key), statement, statement.baseVersion(), statement.version());
      if (result != null) {
        lastResults.put(key, result);
        results.add(result);
        checksum =
            SourceMessage.Stream.extendChecksum(
                checksum, key, result.state.metadata().hash().getChecksum());
      } else if (stream.checksum().isPresent() || !hasGap(key)) {
        return null;
      }
    }
    return stream.checksum().orElse(checksum) == checksum ? results : null;
  }

  /**
   * Returns the result of {@code statement}, or null if the sink holds something newer, lacks the
   * base of its delta, or gets another checksum.
   *
   * @param earlier the key's last result in this packet, which is not written yet
   * @param baseVersion the version that the source expects the sink to hold
   * @param position the position at which the statement is true
   */
  private @Nullable Result computeResult(
      Key key,
      @Nullable Result earlier,
      Statement statement,
      @Nullable Version baseVersion,
      Version position) {
    KeyState pending = earlier != null ? earlier.state : null;
    KeyMetadata held =
        pending != null ? pending.metadata() : leader.getPendingState().getKeyMetadata(key);
    if (isNewer(key, held, position)) {
      return null;
    }
    boolean hasBase = isBase(held, baseVersion);
    byte[] record;
    if (statement.kind() == Statement.Kind.DELTA) {
      KeyState base = pending != null ? pending : leader.getPendingState().getKeyState(key);
      record =
          base == null || base.record() == null || (baseVersion != null && !hasBase)
              ? null
              : Change.tryApplyDelta(base.record(), statement.payload());
      if (record == null) {
        return null;
      }
    } else {
      record = Statements.getWholeRecord(statement);
    }
    // Without the base, the sink has missed changes of the key, and any of them may be
    // transactional. During the first fullsync, even a creation can follow a transaction's delete.
    boolean historyUnknown =
        hasGap(key)
            && (!hasBase
                || (baseVersion == null && !context.state().hasPosition(key.getSlotGroup())));
    Version lastTransaction =
        KeyMetadata.computeLastTransaction(
            held, statement.version(), historyUnknown || statement.transactional());
    KeyState state = KeyState.createState(key, statement.version(), lastTransaction, record);
    int checksum = state.metadata().hash().getChecksum();
    return statement.checksum().orElse(checksum) == checksum
        ? new Result(key, statement, state)
        : null;
  }

  /**
   * The ordering rule: a statement about {@code position} never replaces a record or tombstone from
   * after it. A version outside the sender's history is not comparable.
   */
  private boolean isNewer(Key key, @Nullable KeyMetadata held, Version position) {
    return held != null
        && held.version().isAfter(position)
        && target.containsVersion(key.getSlotGroup(), held.version());
  }

  /** A {@code baseVersion} that is null or zero stands for a key without a record. */
  private static boolean isBase(@Nullable KeyMetadata held, @Nullable Version baseVersion) {
    return (baseVersion == null || baseVersion.equals(Version.ZERO))
        ? held == null || held.isTombstone()
        : held != null && held.version().equals(baseVersion);
  }

  /** Returns the size of the published state that the entry keeps for {@code result}. */
  private long writeResult(Result result, boolean deferring) {
    if (isDeferred(result.key, result.statement, deferring)
        && leader.getPendingState().getRecordBytes(result.key) > 0) {
      deferredDeletes.addDelete(result.key, result.state);
      return 0;
    }
    byte[] delta = isDelta(result.statement) ? result.statement.payload() : null;
    if (hasGap(result.key)) {
      return repairs.changeKey(result.key, result.state, delta);
    }
    leader.getEntryBuilder().changeKey(result.key, result.state, delta);
    return 0;
  }

  private static boolean isDelta(Statement statement) {
    return statement.kind() == Statement.Kind.DELTA;
  }

  private boolean hasGap(Key key) {
    return target.hasGap(key.getSlotGroup());
  }

  /** {@code deferring} tells whether {@link #deferredDeletes} has capacity for the packet. */
  private boolean isDeferred(Key key, Statement statement, boolean deferring) {
    return deferring
        && statement.kind() == Statement.Kind.DELETE
        && keepsPublishedState(key)
        && deferredDeletes.isDeferrable(key);
  }

  /** Returns whether {@code statement} needs an undo row for the key's record, if it has one. */
  private boolean keepsRecord(Key key, Statement statement, boolean deferring) {
    return keepsPublishedState(key) && !isDeferred(key, statement, deferring);
  }

  private boolean keepsPublishedState(Key key) {
    return hasGap(key) && repairs.keepsPublishedState(key);
  }

  private void openGap(Version completePosition) {
    DivergenceLog.logDivergence(
        leader.getReplica().getPartition(),
        "cannot apply a change after position=" + completePosition);
    context.state().coverage.openGap(LeafRange.ALL, completePosition);
  }

  private Key resolveKey(Statement statement) {
    Version base = statement.baseVersion();
    if (statement.key() != null || base == null) {
      return Statements.getKey(statement);
    }
    int index = references.getIndex(base);
    @Nullable Key[] page = recentKeys[index / PAGE_SIZE];
    Key key = page == null ? null : page[index % PAGE_SIZE];
    if (page == null || key == null) {
      throw new MalformedDataException("no key is known for baseVersion=" + base);
    }
    // A version is the base of only one change.
    page[index % PAGE_SIZE] = null;
    return key;
  }

  private void rememberKey(Key key, Statement statement, Version position) {
    if (statement.kind() != Statement.Kind.DELETE
        && references.isReferable(key, statement.version(), position)) {
      int index = references.getIndex(statement.version());
      @Nullable Key[] page = recentKeys[index / PAGE_SIZE];
      if (page == null) {
        page = new Key[PAGE_SIZE];
        recentKeys[index / PAGE_SIZE] = page;
      }
      page[index % PAGE_SIZE] = key;
    }
  }
}
