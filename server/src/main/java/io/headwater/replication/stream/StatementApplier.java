package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.partition.Change;
import io.headwater.partition.Leader;
import io.headwater.partition.StagedChange;
import io.headwater.partition.StagedChangePublisher;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.KeyReads;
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
   * A small statement can export a large lost write, so the source's packet limits do not bound a
   * former source's log entry. Above this size, such statements wait for the next comparison. Each
   * lost write is exported once, so continuous writes cannot keep the hashes different.
   */
  public static final long MAX_REJOINING_ENTRY_BYTES = 4 << 20;

  /** A key's state after {@code statement}, and whether that must be staged. */
  private record Result(Key key, Statement statement, KeyState state, boolean staged) {}

  private final LeaderContext context;
  private final StagingArea staging;
  private final Leader leader;
  private final KeyReferences references;
  private final StagedChangePublisher.Listener listener;

  /**
   * The keys of recent versions, by {@link KeyReferences#getIndex}, in pages that are allocated on
   * first use.
   */
  private final @Nullable Key[] @Nullable [] recentKeys;

  public StatementApplier(
      LeaderContext context,
      StagingArea staging,
      KeyReferences references,
      StagedChangePublisher.Listener listener) {
    this.listener = listener;
    this.staging = staging;
    this.context = context;
    this.leader = context.leader();
    this.references = references;
    this.recentKeys = new Key[Math.ceilDiv(references.getWindowSize(), PAGE_SIZE)][];
  }

  /** Returns what applying {@code statements} to the corresponding {@code keys} reads. */
  public static KeyReads listReads(List<Key> keys, List<Statement> statements) {
    KeyReads reads = new KeyReads();
    for (int index = 0; index < keys.size(); index++) {
      reads.addKey(keys.get(index), statements.get(index).kind() == Statement.Kind.DELTA);
    }
    return reads;
  }

  /**
   * Advances the stream position. Returns false if that opened a gap that the source does not know
   * of.
   */
  boolean applyStream(SourceMessage.Stream stream, List<Statement> statements) {
    Version start = leader.getState().position();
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
    leader.prefetchKeys(listReads(keys, statements));
    List<Result> results = computeStreamResults(stream, keys, statements);
    boolean complete = results != null;
    if (results != null) {
      results.forEach(result -> writeResult(result, result.statement.baseVersion()));
    } else {
      openGap(start);
    }
    leader.setState(leader.getState().withPosition(end));
    return complete;
  }

  /**
   * Applies repairs at the stream position. Returns false if that opened a gap that the source does
   * not know of.
   */
  public boolean applyRepairs(
      List<Key> keys, List<Version> baseVersions, List<Statement> statements) {
    Version position = leader.getState().position();
    for (Statement statement : statements) {
      if (statement.version().isAfter(position)) {
        throw new MalformedDataException(
            "repair at version=%s is ahead of position=%s"
                .formatted(statement.version(), position));
      }
    }
    leader.prefetchKeys(listReads(keys, statements));
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      rememberKey(key, statements.get(index), position);
      Result result =
          computeResult(key, null, statements.get(index), baseVersions.get(index), position);
      if (result != null) {
        writeResult(result, null);
      } else if (!hasGap(key)) {
        openGap(position);
        return false;
      }
    }
    return true;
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
    java.util.Objects.requireNonNull(leader.publisher).moveIfStaged(key);
    StagedChange stagedChange = earlier != null ? null : staging.findChange(key);
    KeyState pending = earlier != null ? earlier.state : null;
    if (stagedChange != null) {
      pending = stagedChange.computeState(key, leader.getKeyState(key));
    }
    KeyMetadata held = pending != null ? pending.metadata() : leader.getKeyMetadata(key);
    if (isNewer(held, position)) {
      return null;
    }
    boolean hasBase = isBase(held, baseVersion);
    byte[] record;
    if (statement.kind() == Statement.Kind.DELTA) {
      KeyState base = pending != null ? pending : leader.getKeyState(key);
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
    // transactional.
    boolean staged =
        stagedChange != null
            || (earlier != null && earlier.staged)
            || staging.isStagingRequired(key, held, statement.transactional() || !hasBase);
    // During the first fullsync, even a streamed creation can follow a transaction's delete.
    boolean historyUnknown =
        !context.state().seeded && hasGap(key) && (baseVersion == null || !hasBase);
    Version lastTransaction =
        KeyMetadata.computeLastTransaction(
            held, statement.version(), staged || historyUnknown || statement.transactional());
    KeyState state = KeyState.createState(key, statement.version(), lastTransaction, record);
    int checksum = state.metadata().hash().getChecksum();
    return statement.checksum().orElse(checksum) == checksum
        ? new Result(key, statement, state, staged)
        : null;
  }

  /**
   * The ordering rule: a statement about {@code position} never replaces a record or tombstone from
   * after it.
   */
  private static boolean isNewer(@Nullable KeyMetadata held, Version position) {
    return held != null && held.version().isAfter(position);
  }

  /** A {@code baseVersion} that is null or zero stands for a key without a record. */
  private static boolean isBase(@Nullable KeyMetadata held, @Nullable Version baseVersion) {
    return (baseVersion == null || baseVersion.equals(Version.ZERO))
        ? held == null || held.isTombstone()
        : held != null && held.version().equals(baseVersion);
  }

  private void writeResult(Result result, @Nullable Version streamedBaseVersion) {
    if (!result.staged
        && leader.getEntryBytes() > MAX_REJOINING_ENTRY_BYTES
        && hasGap(result.key)
        && LostWriteExporter.holdsLostWrite(context, result.key)) {
      return;
    }
    if (result.staged) {
      staging.stageChange(result.key, result.state, streamedBaseVersion);
    } else {
      Statement statement = result.statement;
      listener.beforeChange(result.key, result.state, streamedBaseVersion);
      leader.changeKey(
          result.key,
          result.state,
          statement.kind() == Statement.Kind.DELTA ? statement.payload() : null);
    }
  }

  private boolean hasGap(Key key) {
    return context.state().coverage.hasGap(key.getLeaf());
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
