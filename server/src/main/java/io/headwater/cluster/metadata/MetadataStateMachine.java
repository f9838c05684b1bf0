package io.headwater.cluster.metadata;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.raft.LogPosition;
import io.headwater.raft.StateMachine;
import io.headwater.raft.Terms;
import io.headwater.storage.PartitionStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one {@link SiteMetadata} document in the header of a store. An entry replaces the document
 * if its revision is one above the current one, so every change is a compare-and-set. An empty
 * group accepts any revision, so a site that has lost all its voters continues from the copy of
 * another node. An override raises the revision above those that it discards, because nodes and
 * partitions order documents by their revisions.
 *
 * <p>Format 3; format 2 differs in its document. Entry: version byte, 8-byte proposal identifier,
 * optional JSON document (none for a read). Header and the only snapshot chunk: version byte,
 * varint term and index, optional JSON document.
 */
final class MetadataStateMachine implements StateMachine {
  /** Receives events on the state machine's scheduler. */
  interface Listener {
    /** {@code document} is null while none has been committed. */
    void onProposalApplied(long proposalId, @Nullable SiteMetadata document);

    void onDocumentChanged(SiteMetadata document);

    /** {@code term} is 0 when this node stops leading. */
    void onLeadershipChanged(long term);
  }

  private static final int FORMAT_VERSION = 3;
  private static final int OLDEST_VERSION = 2;

  /** A generation lasts at least a second, and a reset identifier has 39 bits for the revision. */
  private static final long REVISIONS_PER_GENERATION = 64;

  private final String siteName;
  private final PartitionStore store;
  private final Listener listener;
  private LogPosition position = LogPosition.START;
  private @Nullable SiteMetadata document;
  private byte @Nullable [] installedChunk;

  MetadataStateMachine(String siteName, PartitionStore store, Listener listener) {
    this.siteName = siteName;
    this.store = store;
    this.listener = listener;
    byte[] header = store.getHeader();
    if (header != null) {
      loadHeader(header);
    }
  }

  static byte[] encodeProposal(long proposalId, @Nullable SiteMetadata candidate) {
    var writer = new ByteWriter().writeByte(FORMAT_VERSION).writeLong(proposalId);
    return writeDocument(writer, candidate).toByteArray();
  }

  LogPosition getPosition() {
    return position;
  }

  @Nullable SiteMetadata getDocument() {
    return document;
  }

  @Override
  public int applyEntries(List<Entry> entries) {

    for (Entry entry : entries) {
      position = entry.position();
      long minRevision = Terms.getGeneration(position.term()) * REVISIONS_PER_GENERATION;
      if (document != null && document.revision() < minRevision) {
        document = document.withRevision(minRevision);
        listener.onDocumentChanged(document);
      }
      if (entry.payload().length > 0) {
        var reader = new ByteReader(entry.payload());
        int version = reader.readFormatVersion("metadata entry", OLDEST_VERSION, FORMAT_VERSION);
        long proposalId = reader.readLong();
        SiteMetadata candidate = readDocument(reader, version);
        if (candidate != null
            && (document == null || candidate.revision() == document.revision() + 1)) {
          document = candidate;
          listener.onDocumentChanged(candidate);
        }
        listener.onProposalApplied(proposalId, document);
      }
    }
    store.beginBatch().commit(encodeHeader());
    return entries.size();
  }

  @Override
  public void onLeadershipGained(long term) {
    listener.onLeadershipChanged(term);
  }

  @Override
  public void onLeadershipLost() {
    listener.onLeadershipChanged(0);
  }

  @Override
  public void flushState(Consumer<LogPosition> callback) {
    LogPosition flushedPosition = position;
    store.flush(() -> callback.accept(flushedPosition));
  }

  @Override
  public CompletableFuture<SnapshotReader> openSnapshot() {
    LogPosition snapshotPosition = position;
    var chunks = List.of(encodeHeader()).iterator();
    return CompletableFuture.completedFuture(
        new SnapshotReader() {
          @Override
          public LogPosition getPosition() {
            return snapshotPosition;
          }

          @Override
          public byte @Nullable [] readChunk() {
            return chunks.hasNext() ? chunks.next() : null;
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public byte[] beginInstall() {
    installedChunk = null;
    return new byte[0];
  }

  @Override
  public LogPosition reopenState() {
    if (store.getHeader() == null) {
      store.reopenFiles();
      byte[] header = store.getHeader();
      if (header != null) {
        loadHeader(header);
      }
    }
    return position;
  }

  @Override
  public void resumeState() {
    if (document != null) {
      listener.onDocumentChanged(document);
    }
  }

  @Override
  public void installChunk(byte[] chunk, Runnable callback) {
    installedChunk = chunk;
    callback.run();
  }

  @Override
  public void finishInstall(LogPosition installedPosition, Runnable callback) {
    if (installedChunk == null) {
      throw new IllegalStateException("metadata snapshot at " + installedPosition + " is empty");
    }
    loadHeader(installedChunk);
    position = installedPosition;
    store.beginBatch().commit(encodeHeader());
    if (document != null) {
      listener.onDocumentChanged(document);
    }
    store.flush(callback);
  }

  private byte[] encodeHeader() {
    var writer = new ByteWriter().writeByte(FORMAT_VERSION);
    writer.writeVarint(position.term()).writeVarint(position.index());
    return writeDocument(writer, document).toByteArray();
  }

  private void loadHeader(byte[] header) {
    var reader = new ByteReader(header);
    int version = reader.readFormatVersion("metadata header", OLDEST_VERSION, FORMAT_VERSION);
    position = new LogPosition(reader.readVarint(), reader.readVarint());
    document = readDocument(reader, version);
  }

  private static ByteWriter writeDocument(ByteWriter writer, @Nullable SiteMetadata value) {
    return writer.writeNullable(
        value, (present, output) -> output.writeSizedBytes(Json.encodeValue(present)));
  }

  private @Nullable SiteMetadata readDocument(ByteReader reader, int version) {
    return reader.readNullable(
        input ->
            version == FORMAT_VERSION
                ? Json.decodeValue(input.readSizedBytes(), SiteMetadata.class)
                : MetadataMigration.migrateDocument(
                    Json.decodeValue(input.readSizedBytes(), MetadataMigration.Document.class),
                    siteName));
  }
}
