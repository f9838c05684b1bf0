package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.Statement;
import io.headwater.partition.Change;
import io.headwater.partition.Leader;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.KeyReferences;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** At a sink, turns the statements of one session into changes of the leader's entry. */
final class StatementApplier {

  /** What a replayed key is charged to the background rate limit of a sink's leader. */
  static final long THROTTLED_BYTES_PER_KEY = 1024;

  private static final int PAGE_SIZE = 1024;

  /**
   * A small statement can export a large lost write, so the source's packet limits do not bound a
   * former source's log entry. Above this size, statements wait for the next comparison.
   */
  private static final long MAX_REJOINING_ENTRY_BYTES = 4 << 20;

  private final LeaderContext context;
  private final Leader leader;

  /**
   * The keys of recent versions, by {@link KeyReferences#getIndex}, in pages that are allocated on
   * first use.
   */
  private final @Nullable Key[] @Nullable [] recentKeys =
      new Key[KeyReferences.WINDOW_SIZE / PAGE_SIZE][];

  StatementApplier(LeaderContext context) {
    this.context = context;
    this.leader = context.leader();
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
    leader.prefetchKeys(keys);
    boolean complete = true;
    if (stream.checksum().isPresent()) {
      complete = applyAtomically(keys, statements, stream.checksum().getAsInt());
      if (!complete) {
        openGap(LeafRange.ALL, start);
      }
    } else {
      for (int index = 0; index < keys.size(); index++) {
        Statement statement = statements.get(index);
        complete &=
            applyStatement(
                keys.get(index),
                statement,
                statement.baseVersion(),
                statement.version(),
                start,
                true);
      }
    }
    leader.setState(leader.getState().withPosition(end));
    return complete;
  }

  /**
   * Applies repairs at the stream position. Returns false if that opened a gap that the source does
   * not know of.
   */
  boolean applyRepairs(List<Key> keys, List<Version> baseVersions, List<Statement> statements) {
    Version position = leader.getState().position();
    for (Statement statement : statements) {
      if (statement.version().isAfter(position)) {
        throw new MalformedDataException(
            "repair at version=%s is ahead of position=%s"
                .formatted(statement.version(), position));
      }
    }
    leader.prefetchKeys(keys);
    boolean complete = true;
    for (int index = 0; index < keys.size(); index++) {
      rememberKey(keys.get(index), statements.get(index), position);
      complete &=
          applyStatement(
              keys.get(index),
              statements.get(index),
              baseVersions.get(index),
              position,
              position,
              false);
    }
    return complete;
  }

  /**
   * Applies all of {@code statements} if their results have {@code expectedChecksum}, and otherwise
   * none.
   */
  private boolean applyAtomically(
      List<Key> keys, List<Statement> statements, int expectedChecksum) {
    Map<Key, KeyState> staged = new HashMap<>();
    List<KeyState> results = new ArrayList<>(keys.size());
    int checksum = 0;
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Statement statement = statements.get(index);
      KeyState held = staged.containsKey(key) ? staged.get(key) : leader.getKeyState(key);
      KeyState result =
          isNewer(held, statement.version())
              ? null
              : computeResult(key, held, statement, statement.baseVersion());
      if (result == null) {
        return false;
      }
      staged.put(key, result);
      results.add(result);
      checksum =
          SourceMessage.Stream.extendChecksum(
              checksum, key, result.metadata().hash().getChecksum());
    }
    if (checksum != expectedChecksum) {
      return false;
    }
    for (int index = 0; index < keys.size(); index++) {
      writeResult(keys.get(index), results.get(index), statements.get(index), true);
    }
    return true;
  }

  /**
   * Applies a statement that is true at {@code position} and has its own checksum.
   *
   * @param completePosition how far the key's leaf is complete if the statement cannot be applied
   * @return false if that opened a gap in a leaf that had none
   */
  private boolean applyStatement(
      Key key,
      Statement statement,
      @Nullable Version baseVersion,
      Version position,
      Version completePosition,
      boolean streamed) {
    KeyState held = leader.getKeyState(key);
    if (isNewer(held, position)) {
      return true;
    }
    boolean deferred =
        !context.state().ownEpochs.isEmpty() && leader.getEntryBytes() > MAX_REJOINING_ENTRY_BYTES;
    KeyState result = deferred ? null : computeResult(key, held, statement, baseVersion);
    if (result != null
        && (result.record() == null
            || statement
                .checksum()
                .equals(OptionalInt.of(result.metadata().hash().getChecksum())))) {
      writeResult(key, result, statement, streamed);
      return true;
    }
    // Where the leaf has a gap already, the comparison after its repair finds this key.
    if (context.state().coverage.hasGap(key.getLeaf())) {
      return true;
    }
    openGap(new LeafRange(key.getLeaf(), key.getLeaf() + 1), completePosition);
    return false;
  }

  /**
   * The ordering rule: a statement about {@code position} never replaces a record or tombstone from
   * after it.
   */
  private static boolean isNewer(@Nullable KeyState held, Version position) {
    return held != null && held.metadata().version().isAfter(position);
  }

  /**
   * Returns the key's state after {@code statement}, or null if {@code held} is not the base of its
   * delta.
   */
  private static @Nullable KeyState computeResult(
      Key key, @Nullable KeyState held, Statement statement, @Nullable Version baseVersion) {
    byte[] record;
    if (statement.kind() == Statement.Kind.DELTA) {
      if (held == null
          || held.record() == null
          || (baseVersion != null && !baseVersion.equals(held.metadata().version()))) {
        return null;
      }
      record = Change.tryApplyDelta(held.record(), statement.payload());
      if (record == null) {
        return null;
      }
    } else {
      record = Statements.getWholeRecord(statement);
    }
    return KeyState.createState(
        key,
        statement.version(),
        statement.origin(),
        KeyMetadata.computeLastTransaction(
            held == null ? null : held.metadata(), statement.version(), statement.transactional()),
        record);
  }

  private void writeResult(Key key, KeyState result, Statement statement, boolean streamed) {
    LostWriteExporter.exportIfLost(context, key, result, streamed ? statement.baseVersion() : null);
    leader.changeKey(
        key, result, statement.kind() == Statement.Kind.DELTA ? statement.payload() : null);
  }

  private void openGap(LeafRange range, Version completePosition) {
    DivergenceLog.logDivergence(
        leader.getReplica().getPartition(),
        "cannot apply a change in %s after position=%s".formatted(range, completePosition));
    context.state().coverage.openGap(range, completePosition);
  }

  private Key resolveKey(Statement statement) {
    Version base = statement.baseVersion();
    if (statement.key() != null || base == null) {
      return Statements.getKey(statement);
    }
    int index = KeyReferences.getIndex(base);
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
        && KeyReferences.isReferable(key, statement.version(), position)) {
      int index = KeyReferences.getIndex(statement.version());
      @Nullable Key[] page = recentKeys[index / PAGE_SIZE];
      if (page == null) {
        page = new Key[PAGE_SIZE];
        recentKeys[index / PAGE_SIZE] = page;
      }
      page[index % PAGE_SIZE] = key;
    }
  }
}
