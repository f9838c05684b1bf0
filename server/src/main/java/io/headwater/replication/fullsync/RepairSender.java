package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GapTracker;
import io.headwater.replication.stream.RangePhase;
import io.headwater.replication.stream.RepairStream;
import io.headwater.runtime.HeapBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Repairs listed keys in chunks, in order. It requests the versions that the sink holds of a
 * chunk's keys, and then sends their state at a later stream position.
 *
 * <p>A request predicts for which keys the source has the sink's record, or can compute it from a
 * patch. A key whose prediction fails is requested again without it, and is not sent whole.
 */
final class RepairSender {
  /** A chunk is one log entry at the sink, and reads there wait while it is applied. */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /**
   * All partitions of a node may see free capacity at once and queue one chunk each. On a slow
   * link, full chunks would delay the stream and the heartbeats behind them past the silence
   * timeout.
   */
  private static final double CHUNK_SECONDS = 0.02;

  /**
   * Bounds a chunk whose records are all sent whole. Earlier chunks do not predict that: after an
   * interrupted repair, the sink already holds their keys.
   */
  private static final double MAX_CHUNK_SECONDS = 0.5;

  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_KEYS = 128;
  private static final int MAX_LISTED_CHUNKS = 8;

  /** The signatures of a record have at most this many bytes per square root of its size. */
  private static final int SIGNATURE_SIZE_FACTOR = 5;

  /**
   * The range of the number of version requests in flight. Above the minimum, a session requests as
   * many chunks as it sent in the last {@link #READ_AHEAD_PERIOD}, which hides their round trip at
   * any rate.
   */
  private static final int MIN_REQUESTED_CHUNKS = 8;

  static final int MAX_REQUESTED_CHUNKS = 64;
  private static final Duration READ_AHEAD_PERIOD = Duration.ofMillis(1500);

  /**
   * If the link sends faster than it reads, a session reads this many chunks at once. With one,
   * each wait for the disk or for another thread would add to its time
   * (journal/decisions/repair-pipeline.md).
   */
  private static final int MAX_LOADING_CHUNKS = 4;

  /**
   * A sink's record gives a smaller delta than its signatures, and travels in the idle direction.
   * Its replies may take this share of the repairs' bytes; a full reverse link would delay
   * acknowledgements and slow the repairs (journal/decisions/repair-bases.md).
   */
  private static final double REPLY_SHARE = 0.5;

  /**
   * Records are compressed on disk, and the second sink's reads are cached. Charged in full, the
   * minimum background rate could not fill a node's share of the link
   * (journal/decisions/repair-reads.md).
   */
  private static final int RECORD_BYTES_PER_THROTTLED_BYTE = 3;

  /** The first repairs run in code that is not compiled yet, and are charged in full. */
  private static final Duration FULL_CHARGE_PERIOD = Duration.ofSeconds(10);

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
   * @param unsigned see {@link SourceMessage.VersionRequest#unsignedKeys}
   * @param baseTag see {@link SourceMessage.VersionRequest#baseTags}
   */
  record Candidate(
      Key key, Version version, int recordBytes, boolean unsigned, @Nullable Byte baseTag) {
    Candidate(Key key, Version version, int recordBytes, boolean unsigned) {
      this(key, version, recordBytes, unsigned, null);
    }
  }

  /**
   * Candidates of {@code range}, and the action to run once their repairs are sent.
   *
   * @param repeated whether an earlier request of each key has given no base
   */
  private record Chunk(
      GapTracker.ActiveRange range,
      List<Candidate> candidates,
      Method method,
      boolean repeated,
      Runnable onSent) {
    Chunk createPart(int startIndex, int endIndex, Runnable onPartSent) {
      return new Chunk(
          range, candidates.subList(startIndex, endIndex), method, repeated, onPartSent);
    }
  }

  /** A chunk whose versions have been requested. */
  private static final class Request {
    private final Chunk chunk;
    private final long id;
    private final PinnedBases bases;
    private final BitSet unsignedKeys = new BitSet();

    /** The indexes of the keys that a further request could give a base. */
    private final BitSet repeatableKeys = new BitSet();

    /** What the reply's signatures take beyond their estimate. */
    private long excessBytes;

    private @Nullable List<SinkMessage.SinkKeyVersion> keyVersions;

    Request(Chunk chunk, long id, PinnedBases bases) {
      this.chunk = chunk;
      this.id = id;
      this.bases = bases;
    }
  }

  private final LeaderContext context;
  private final SendWindow window;
  private final HeapBudget.Account memory;
  private final HeapBudget.Account baseMemory;
  private final ListingMemory listingMemory;

  /** Both sites hold the keys of a request until its repair, so the smaller share limits them. */
  private final long maxRequestedBytes;

  private final RepairStream stream;
  private final FullsyncRequests requests;
  private final Runnable onProgress;
  private final Deque<Chunk> listings = new ArrayDeque<>();
  private final Deque<Request> requestedChunks = new ArrayDeque<>();
  private final Deque<Long> recentLoadNanos = new ArrayDeque<>();

  /** The keys without a base, of the listing whose repairs are being sent. */
  private final List<Candidate> missingBases = new ArrayList<>();

  /** The range of each repeated listing that has keys and is not sent yet. */
  private final List<GapTracker.ActiveRange> repeatedRanges = new ArrayList<>();

  private final long startNanos;
  private double linkBytesPerRecordByte = 1;

  /**
   * Of the repairs sent since the last request. Credit for requested chunks would come in bursts.
   */
  private double uncreditedLinkBytes;

  private int listedKeyCount;
  private long requestedBytes;
  private long lastRequestId;
  private int loadingCount;
  private long loadingBytes;
  private double meanLoadSeconds;
  private boolean awaitingAdmission;

  RepairSender(
      LeaderContext context,
      SendWindow window,
      RepairStream stream,
      FullsyncRequests requests,
      ListingMemory listingMemory,
      Runnable onProgress) {
    this.context = context;
    this.window = window;
    this.memory = window.getMemory(SiteLink.Traffic.REPAIR);
    this.baseMemory = window.getScope().openAccount(context.site().budgets().getBaseBudget());
    this.listingMemory = listingMemory;
    this.maxRequestedBytes =
        Math.min(stream.getSinkHeapShareBytes(), window.getScope().getHeapShareBytes());
    window.setHeapShare(maxRequestedBytes);
    this.stream = stream;
    this.requests = requests;
    this.onProgress = onProgress;
    this.startNanos = context.getNanoTime();
  }

  boolean isReadyForKeys() {
    return listings.size() < MAX_LISTED_CHUNKS
        && listedKeyCount < MAX_LISTED_CHUNKS * MAX_CHUNK_KEYS;
  }

  /**
   * Adds {@code candidates} of {@code range}, in key order, and runs {@code onSent} after their
   * repairs.
   */
  void addKeys(GapTracker.ActiveRange range, List<Candidate> candidates, Runnable onSent) {
    Method method = Method.DELTA_IF_CHANGED;
    if (range.getPhase() instanceof RangePhase.Sketching sketching) {
      // A delta that failed once, for example by a signature collision, would fail again.
      method = sketching.sketchCount() == 0 ? Method.DELTA_ALWAYS : Method.WHOLE;
    }
    addListing(new Chunk(range, candidates, method, /* repeated= */ false, onSent));
  }

  private void addListing(Chunk listing) {
    // Every chunk references the whole list, so the last one releases it.
    long keyBytes = estimateKeyBytes(listing.candidates);
    listingMemory.chargeBytes(keyBytes);
    Runnable onLastChunkSent =
        () -> {
          listingMemory.releaseBytes(keyBytes);
          finishListing(listing);
        };
    listings.add(listing.createPart(0, listing.candidates.size(), onLastChunkSent));
    listedKeyCount += listing.candidates.size();
  }

  /** The range's hash may follow {@code onSent}, so that waits for every repeated key of it. */
  private void finishListing(Chunk listing) {
    if (listing.repeated && !listing.candidates.isEmpty()) {
      repeatedRanges.remove(listing.range);
    }
    if (!missingBases.isEmpty()) {
      repeatedRanges.add(listing.range);
    } else if (!repeatedRanges.contains(listing.range)) {
      listing.onSent.run();
      return;
    }
    addListing(
        new Chunk(
            listing.range,
            List.copyOf(missingBases),
            listing.method,
            /* repeated= */ true,
            listing.onSent));
    missingBases.clear();
  }

  /** Cuts the next chunk as late as possible, because its size depends on the link's rate. */
  private Chunk cutChunk() {
    Chunk listing = listings.remove();
    List<Candidate> candidates = listing.candidates;

    double recordSeconds = Math.min(CHUNK_SECONDS / linkBytesPerRecordByte, MAX_CHUNK_SECONDS);
    // A donor's link has been idle, so its rate says nothing, and no live write waits behind a
    // chunk.
    long maxBytes =
        stream.isFrozen()
            ? MAX_CHUNK_BYTES
            : (long)
                Math.clamp(
                    window.getLink().getBytesPerSecond() * recordSeconds,
                    MIN_CHUNK_BYTES,
                    MAX_CHUNK_BYTES);
    int end = 0;
    long requestBytes = 0;
    for (long byteCount = 0;
        end < candidates.size()
            && byteCount < maxBytes
            && requestBytes <= maxRequestedBytes / 2
            && end < MAX_CHUNK_KEYS;
        end++) {
      byteCount += getCandidateBytes(candidates.get(end));
      requestBytes += estimateRequestBytes(candidates.get(end));
    }
    listedKeyCount -= end;
    if (end == candidates.size()) {
      return listing;
    }
    listings.addFirst(listing.createPart(end, candidates.size(), listing.onSent));
    return listing.createPart(0, end, () -> {});
  }

  void receiveVersionReply(SinkMessage.VersionReply reply, List<Statement> records) {
    for (Request request : requestedChunks) {
      if (request.id == reply.requestId()
          && request.chunk.candidates.size() == reply.keyVersions().size()) {
        request.keyVersions = admitSignatures(request, reply.keyVersions());
        records.forEach(record -> addSinkRecord(request, reply, record));
        return;
      }
    }
    throw new MalformedDataException(
        "no version request has requestId=%d and %d keys"
            .formatted(reply.requestId(), reply.keyVersions().size()));
  }

  /**
   * The sink's records may be far larger than the listed ones. Their signatures are dropped if the
   * node has no memory for them.
   */
  private List<SinkMessage.SinkKeyVersion> admitSignatures(
      Request request, List<SinkMessage.SinkKeyVersion> keyVersions) {
    long excessBytes =
        keyVersions.stream().mapToLong(held -> held.signatures().length).sum()
            - estimateRequestBytes(request.chunk);
    if (excessBytes <= 0 || baseMemory.tryCharge(excessBytes)) {
      request.excessBytes += Math.max(0, excessBytes);
      return keyVersions;
    }
    return keyVersions.stream().map(SinkMessage.SinkKeyVersion::withoutSignatures).toList();
  }

  private static void addSinkRecord(
      Request request, SinkMessage.VersionReply reply, Statement record) {
    Chunk chunk = request.chunk;
    long index = record.version().sequence();
    if (index < 0 || index >= chunk.candidates.size()) {
      throw new MalformedDataException("VersionReply has a record for index=" + index);
    }
    request.bases.addBase(
        chunk.candidates.get((int) index).key,
        reply.keyVersions().get((int) index),
        chunk.candidates.get((int) index).version,
        record);
  }

  void advanceRepairs() {
    while (!recentLoadNanos.isEmpty()
        && context.hasElapsed(READ_AHEAD_PERIOD, recentLoadNanos.element())) {
      recentLoadNanos.remove();
    }
    // No site takes writes during a candidate's copy, so it skips the round trips of a slow start.
    int maxRequestCount =
        stream.isFrozen()
            ? MAX_REQUESTED_CHUNKS
            : Math.min(MAX_REQUESTED_CHUNKS, MIN_REQUESTED_CHUNKS + recentLoadNanos.size());
    while (requestedChunks.size() < maxRequestCount
        && requestedBytes <= maxRequestedBytes
        && !listings.isEmpty()) {
      requestVersions(cutChunk());
    }
    Request request = requestedChunks.peek();
    if (!awaitingAdmission
        && request != null
        && request.keyVersions != null
        && (loadingCount == 0 || allowsConcurrentLoad(request.chunk))
        && window.hasCapacity(SiteLink.Traffic.REPAIR)
        && memory.tryReserve(
            getChunkBytes(request.chunk), () -> window.getScope().executeTask(onProgress))) {
      awaitingAdmission = true;
      List<SinkMessage.SinkKeyVersion> keyVersions = request.keyVersions;
      window
          .getScope()
          .requestReadAdmission(
              () -> {
                awaitingAdmission = false;
                // The sessions that were admitted earlier may have used the capacity.
                if (window.hasCapacity(SiteLink.Traffic.REPAIR)) {
                  loadChunk(requestedChunks.remove(), keyVersions);
                  advanceRepairs();
                }
              });
    }
  }

  /**
   * A frozen stream would not keep the chunks in order, and throttled ones would stop the stream
   * for longer.
   */
  private boolean allowsConcurrentLoad(Chunk chunk) {
    SiteLink link = window.getLink();
    double loadingLinkSeconds = loadingBytes * linkBytesPerRecordByte / link.getBytesPerSecond();
    return loadingCount < MAX_LOADING_CHUNKS
        && loadingBytes + getChunkBytes(chunk) <= 2L * MAX_LOADING_CHUNKS * MAX_CHUNK_BYTES
        && !stream.isFrozen()
        && (!link.isLinkLimited() || loadingLinkSeconds < meanLoadSeconds)
        && !window.getScope().isThrottled();
  }

  private void requestVersions(Chunk chunk) {
    var request =
        new Request(
            chunk, ++lastRequestId, new PinnedBases(context.site().repairCache(), baseMemory));
    requestedChunks.add(request);
    requestedBytes += estimateRequestBytes(chunk);
    if (chunk.candidates.isEmpty()) {
      request.keyVersions = List.of();
      return;
    }
    BitSet unsignedKeys = request.unsignedKeys;
    SortedMap<Integer, Byte> baseTags = new TreeMap<>();
    for (int index = 0; index < chunk.candidates.size(); index++) {
      Candidate candidate = chunk.candidates.get(index);
      unsignedKeys.set(
          index,
          candidate.unsigned
              || (chunk.method == Method.DELTA_IF_CHANGED
                  && !chunk.repeated
                  && request.bases.tryPinCachedBase(
                      candidate.key, chunk.range.getCompletePosition())));
      if (!unsignedKeys.get(index) && candidate.baseTag != null) {
        baseTags.put(index, candidate.baseTag);
      }
      request.repeatableKeys.set(index, !chunk.repeated || candidate.baseTag != null);
    }
    int replyCreditBytes = (int) (REPLY_SHARE * uncreditedLinkBytes);
    uncreditedLinkBytes = 0;
    requests.countPacket(
        window.sendPacket(
            new SourceMessage.VersionRequest(request.id, unsignedKeys, baseTags, replyCreditBytes),
            Statements.createNames(getKeys(chunk)),
            SiteLink.Traffic.REPAIR),
        0);
  }

  private void loadChunk(Request request, List<SinkMessage.SinkKeyVersion> keyVersions) {
    long loadStartNanos = context.getNanoTime();
    recentLoadNanos.add(loadStartNanos);
    request.bases.releaseBases();
    Chunk chunk = request.chunk;
    long listedBytes = getChunkBytes(chunk);
    loadingCount++;
    loadingBytes += listedBytes;
    memory.chargeBytes(listedBytes);
    memory.cancelReservation();
    RepairStream.Insertion insertion = stream.reserveInsertion();
    RetainedSnapshot.Lease retained = context.getReplica().getRetainedSnapshot().acquireLease();
    List<Key> keys = getKeys(chunk);
    Version complete = chunk.range.getCompletePosition();
    SlotGroupMap<Version> horizons =
        SlotGroupMap.computeValues(
            slotGroup ->
                Version.min(context.getTombstoneHorizon(slotGroup), insertion.getPosition()));
    // A key that was re-created after the purge of its tombstone has lost its last transaction.
    boolean markersLost = context.getTombstoneHorizon().isAfter(complete);
    window
        .getScope()
        .readInBackground(
            listedBytes
                / (context.hasElapsed(FULL_CHARGE_PERIOD, startNanos)
                    ? RECORD_BYTES_PER_THROTTLED_BYTE
                    : 1),
            view -> {
              try (retained) {
                return new RepairReader(
                        view,
                        retained == null ? null : retained.getView(),
                        context.site().repairCache(),
                        horizons::getValue,
                        chunk.method,
                        chunk.method == Method.DELTA_IF_CHANGED && stream.allowsInflatedDeltas(),
                        metadata -> markersLost || metadata.lastTransaction().isAfter(complete),
                        request.repeatableKeys)
                    .readRepairs(keys, keyVersions);
              }
            },
            repairs -> {
              meanLoadSeconds +=
                  ((context.getNanoTime() - loadStartNanos) / 1e9 - meanLoadSeconds) / 4;
              // The records may have grown since they were listed.
              memory.chargeBytes(repairs.recordBytes());
              memory.releaseBytes(listedBytes);
              insertion.setAction(
                  () -> {
                    if (!keys.isEmpty()) {
                      window.announceRecords(repairs.recordBytes());
                      sendRepairs(request, keys, repairs.statements());
                      repairs
                          .missingBases()
                          .forEach((index, metadata) -> addMissingBase(request, index, metadata));
                    }
                    memory.releaseBytes(repairs.recordBytes());
                    baseMemory.releaseBytes(request.excessBytes);
                    requestedBytes -= estimateRequestBytes(chunk);
                    chunk.onSent.run();
                    loadingCount--;
                    loadingBytes -= listedBytes;
                    onProgress.run();
                  });
            });
  }

  /** The next request of an unsigned key offers its base tag, and that of any other key nothing. */
  private void addMissingBase(Request request, int index, KeyMetadata metadata) {
    Candidate candidate = request.chunk.candidates.get(index);
    missingBases.add(
        new Candidate(
            candidate.key,
            metadata.version(),
            metadata.recordBytes(),
            /* unsigned= */ false,
            request.unsignedKeys.get(index) ? candidate.baseTag : null));
  }

  private void sendRepairs(Request request, List<Key> keys, SortedMap<Integer, Statement> repairs) {
    Chunk chunk = request.chunk;
    BitSet repairedKeys = new BitSet();
    repairs.keySet().forEach(repairedKeys::set);
    SourceMessage message = new SourceMessage.Repair(request.id, repairedKeys);
    Packet packet =
        window.sendPacket(message, List.copyOf(repairs.values()), SiteLink.Traffic.REPAIR);
    requests.countPacket(packet, repairs.size());
    double linkBytes =
        (double) packet.estimateBytes()
            * window.getLink().getCompressionRatio(SiteLink.Traffic.REPAIR);
    uncreditedLinkBytes += linkBytes;
    long recordBytes = getChunkBytes(chunk);
    linkBytesPerRecordByte +=
        (linkBytes / (double) Math.max(1, recordBytes) - linkBytesPerRecordByte) / 2;
    repairs.forEach(
        (index, statement) -> {
          if (statement.kind() != Statement.Kind.DELETE) {
            stream.recordRepair(keys.get(index), statement.version());
          }
        });
    if (!chunk.repeated && chunk.range.getPhase() instanceof RangePhase.Repairing) {
      chunk.range.setPhase(new RangePhase.Repairing(keys.getLast()));
    }
  }

  private static long estimateKeyBytes(List<Candidate> candidates) {
    return candidates.stream()
        .map(Candidate::key)
        .mapToLong(ListingMemory::estimateHeapBytes)
        .sum();
  }

  private static long estimateRequestBytes(Chunk chunk) {
    return chunk.candidates.stream().mapToLong(RepairSender::estimateRequestBytes).sum();
  }

  /** Returns the heap of the key of {@code candidate} and of the signatures that answer it. */
  private static long estimateRequestBytes(Candidate candidate) {
    return ListingMemory.estimateHeapBytes(candidate.key)
        + (long) (SIGNATURE_SIZE_FACTOR * Math.sqrt(candidate.recordBytes));
  }

  private static long getChunkBytes(Chunk chunk) {
    return chunk.candidates.stream().mapToLong(RepairSender::getCandidateBytes).sum();
  }

  private static long getCandidateBytes(Candidate candidate) {
    return (long) candidate.recordBytes + candidate.key.getBytes().length;
  }

  private static List<Key> getKeys(Chunk chunk) {
    return chunk.candidates.stream().map(Candidate::key).toList();
  }
}
