package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.Packet;
import io.headwater.codec.Statement;
import io.headwater.link.SiteLink;
import io.headwater.partition.RetainedSnapshot;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Repairs listed keys in chunks, in order. It asks the sink what it holds for a chunk's keys, then
 * sends their state at a later stream position, followed by the hash of the leaves that the chunk
 * finishes.
 */
final class RepairSender {
  /** A chunk is one log entry at the sink, and reads there wait while it is applied. */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /**
   * All partitions of a node may see free capacity at once and queue one chunk each. On a slow
   * link, full chunks would delay the stream and the heartbeats behind them past the silence
   * timeout.
   */
  private static final double CHUNK_SECONDS = 0.05;

  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_KEYS = 128;
  private static final int MAX_LISTED_CHUNKS = 8;

  /**
   * The range of the number of questions in flight. Above the minimum, a session asks for as many
   * chunks as it sent in the last {@link #ASK_AHEAD_PERIOD}, which hides their round trip at any
   * rate.
   */
  private static final int MIN_ASKED_CHUNKS = 8;

  static final int MAX_ASKED_CHUNKS = 64;
  private static final Duration ASK_AHEAD_PERIOD = Duration.ofMillis(750);

  /** How the keys of a chunk are sent. */
  enum Method {
    /** Leaves out a key whose version the sink already holds. */
    DELTA_IF_CHANGED,
    DELTA_ALWAYS,
    WHOLE
  }

  /**
   * A key that may differ.
   *
   * @param retained whether the retained snapshot has its record as of the sink's complete position
   */
  record Candidate(Key key, Version version, int recordBytes, boolean retained) {}

  /** The candidates of {@code range} that are in no chunk yet. */
  private record Listing(
      LeafRange range,
      List<Candidate> candidates,
      Method method,
      int skipCount,
      Function<LeafRange, Runnable> checkFactory) {}

  private static final class Chunk {
    private final List<Candidate> candidates;
    private final Method method;
    private final int skipCount;
    private final @Nullable LeafRange finishedLeaves;
    private final Function<LeafRange, Runnable> checkFactory;
    private long requestId;
    private @Nullable List<SinkMessage.Holding> holdings;

    Chunk(
        List<Candidate> candidates,
        Method method,
        int skipCount,
        @Nullable LeafRange finishedLeaves,
        Function<LeafRange, Runnable> checkFactory) {
      this.candidates = candidates;
      this.method = method;
      this.skipCount = skipCount;
      this.finishedLeaves = finishedLeaves;
      this.checkFactory = checkFactory;
    }
  }

  private final LeaderContext context;
  private final SendWindow window;
  private final StreamSender stream;
  private final FullsyncRequests requests;
  private final Runnable onProgress;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private final Deque<Chunk> askedChunks = new ArrayDeque<>();
  private final Deque<Long> recentLoadNanos = new ArrayDeque<>();
  private double linkBytesPerRecordByte = 1;
  private int unaskedKeyCount;
  private long lastRequestId;
  private boolean loading;

  RepairSender(
      LeaderContext context,
      SendWindow window,
      StreamSender stream,
      FullsyncRequests requests,
      Runnable onProgress) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
    this.onProgress = onProgress;
  }

  boolean isReadyForKeys() {
    return listings.size() < MAX_LISTED_CHUNKS
        && unaskedKeyCount < MAX_LISTED_CHUNKS * MAX_CHUNK_KEYS;
  }

  /**
   * Adds the {@code candidates} of {@code range}, in key order.
   *
   * @param skipCount {@link GapTracker#getSkipCount} when they were listed
   * @param checkFactory reads the hash of a range and returns the action that sends it
   */
  void addKeys(
      LeafRange range,
      List<Candidate> candidates,
      Method method,
      int skipCount,
      Function<LeafRange, Runnable> checkFactory) {
    listings.add(new Listing(range, candidates, method, skipCount, checkFactory));
    unaskedKeyCount += candidates.size();
  }

  /** Cuts the next chunk as late as possible, because its size depends on the link's rate. */
  private Chunk cutChunk() {
    Listing listing = listings.remove();
    List<Candidate> candidates = listing.candidates;
    LeafRange range = listing.range;
    long maxBytes =
        (long)
            Math.clamp(
                window.getLink().getBytesPerSecond() * CHUNK_SECONDS / linkBytesPerRecordByte,
                MIN_CHUNK_BYTES,
                MAX_CHUNK_BYTES);
    int end = 0;
    for (long byteCount = 0;
        end < candidates.size() && byteCount < maxBytes && end < MAX_CHUNK_KEYS;
        end++) {
      byteCount += getChunkBytes(candidates.get(end));
    }
    int endLeaf = range.end();
    if (end < candidates.size()) {
      endLeaf = Math.clamp(candidates.get(end).key.getLeaf(), range.start(), range.end() - 1);
      listings.addFirst(
          new Listing(
              new LeafRange(endLeaf, range.end()),
              candidates.subList(end, candidates.size()),
              listing.method,
              listing.skipCount,
              listing.checkFactory));
    }
    unaskedKeyCount -= end;
    return new Chunk(
        candidates.subList(0, end),
        listing.method,
        listing.skipCount,
        endLeaf > range.start() ? new LeafRange(range.start(), endLeaf) : null,
        listing.checkFactory);
  }

  void receiveAskReply(SinkMessage.AskReply reply) {
    for (Chunk chunk : askedChunks) {
      if (chunk.requestId == reply.requestId()
          && chunk.candidates.size() == reply.holdings().size()) {
        chunk.holdings = reply.holdings();
        return;
      }
    }
    throw new MalformedDataException(
        "no question has requestId=%d and %d keys"
            .formatted(reply.requestId(), reply.holdings().size()));
  }

  void advanceRepairs() {
    while (!recentLoadNanos.isEmpty()
        && context.hasElapsed(ASK_AHEAD_PERIOD, recentLoadNanos.element())) {
      recentLoadNanos.remove();
    }
    int maxAskedCount = Math.min(MAX_ASKED_CHUNKS, MIN_ASKED_CHUNKS + recentLoadNanos.size());
    while (askedChunks.size() < maxAskedCount && !listings.isEmpty()) {
      askChunk(cutChunk());
    }
    Chunk chunk = askedChunks.peek();
    if (!loading
        && chunk != null
        && chunk.holdings != null
        && window.hasCapacity(SiteLink.Traffic.REPAIR)) {
      loading = true;
      List<SinkMessage.Holding> holdings = chunk.holdings;
      window
          .getScope()
          .requestReadAdmission(
              () -> {
                // The sessions that were admitted earlier may have used the capacity.
                loading = window.hasCapacity(SiteLink.Traffic.REPAIR);
                if (loading) {
                  loadChunk(askedChunks.remove(), holdings);
                }
              });
    }
  }

  private void askChunk(Chunk chunk) {
    askedChunks.add(chunk);
    chunk.requestId = ++lastRequestId;
    if (chunk.candidates.isEmpty()) {
      chunk.holdings = List.of();
      return;
    }
    BitSet retainedKeys = new BitSet();
    for (int index = 0; index < chunk.candidates.size(); index++) {
      retainedKeys.set(index, chunk.candidates.get(index).retained);
    }
    requests.countPacket(
        window.sendPacket(
            new SourceMessage.Ask(chunk.requestId, retainedKeys),
            Statements.createNames(getKeys(chunk)),
            SiteLink.Traffic.REPAIR),
        0);
  }

  private void loadChunk(Chunk chunk, List<SinkMessage.Holding> holdings) {
    recentLoadNanos.add(context.getNanoTime());
    StreamSender.Insertion insertion = stream.reserveInsertion();
    Runnable check =
        chunk.finishedLeaves == null ? () -> {} : chunk.checkFactory.apply(chunk.finishedLeaves);
    RetainedSnapshot.Lease retained = context.getReplica().getRetainedSnapshot().acquireLease();
    List<Key> keys = getKeys(chunk);
    long estimatedBytes = chunk.candidates.stream().mapToLong(Candidate::recordBytes).sum();
    window
        .getScope()
        .readInBackground(
            estimatedBytes,
            view -> {
              try (retained) {
                return RepairReader.readRepairs(
                    view,
                    retained == null ? null : retained.getView(),
                    insertion.getPosition(),
                    keys,
                    holdings,
                    chunk.method);
              }
            },
            repairs ->
                insertion.setAction(
                    () -> {
                      sendRepairs(chunk, keys, repairs);
                      check.run();
                      loading = false;
                      onProgress.run();
                    }));
  }

  private void sendRepairs(Chunk chunk, List<Key> keys, RepairReader.Repairs repairs) {
    if (!keys.isEmpty()) {
      SourceMessage message =
          new SourceMessage.Repair(
              chunk.requestId, repairs.repairedKeys(), context.getTombstoneHorizon());
      Packet packet = window.sendPacket(message, repairs.statements(), SiteLink.Traffic.REPAIR);
      requests.countPacket(packet, repairs.statements().size());
      double linkBytes =
          (double) packet.estimateBytes()
              * window.getLink().getCompressionRatio(SiteLink.Traffic.REPAIR);
      long recordBytes = chunk.candidates.stream().mapToLong(RepairSender::getChunkBytes).sum();
      linkBytesPerRecordByte +=
          (linkBytes / (double) Math.max(1, recordBytes) - linkBytesPerRecordByte) / 2;
    }
    Iterator<Statement> statements = repairs.statements().iterator();
    repairs.repairedKeys().stream()
        .forEach(
            index -> {
              Statement statement = statements.next();
              if (statement.kind() != Statement.Kind.DELETE) {
                stream.recordRepair(keys.get(index), statement.version());
              }
            });
    GapTracker gaps = stream.getGaps();
    if (chunk.method == Method.DELTA_IF_CHANGED && chunk.skipCount == gaps.getSkipCount()) {
      if (chunk.finishedLeaves != null) {
        gaps.recordRepairedLeaves(chunk.finishedLeaves);
      }
      keys.forEach(gaps::recordRepair);
    }
  }

  private static long getChunkBytes(Candidate candidate) {
    return (long) candidate.recordBytes + candidate.key.getBytes().length;
  }

  private static List<Key> getKeys(Chunk chunk) {
    return chunk.candidates.stream().map(Candidate::key).toList();
  }
}
