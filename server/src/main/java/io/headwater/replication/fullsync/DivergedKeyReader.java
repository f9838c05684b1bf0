package io.headwater.replication.fullsync;

import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.RepairTarget;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The receiver's side of a {@link DivergedKeyExchange}. */
final class DivergedKeyReader {
  private static final int MAX_PAGE_KEYS = 2048;

  /** {@code slotGroup} has left the sender's lineage at {@code fork}, and reached {@code end}. */
  private record Branch(int slotGroup, Version fork, Version end) {}

  /** Keys that may have changed, with their current metadata at the same index. */
  private record Page(
      ChangedKeyPage selection, List<@Nullable KeyMetadata> metadata, boolean last) {}

  private final LeaderContext context;
  private final SessionScope scope;
  private final RepairTarget target;

  /** The {@link SlotGroups} whose later pages are cheaper by a scan than from the index. */
  private long scannedGroups = SlotGroups.NONE;

  DivergedKeyReader(LeaderContext context, SessionScope scope, RepairTarget target) {
    this.context = context;
    this.scope = scope;
    this.target = target;
  }

  /** Returns whether a slot group of {@code range} has changes outside the sender's history. */
  boolean hasDivergence(LeafRange range) {
    return !listBranches(range).isEmpty();
  }

  /** Passes the reply for the keys after {@code previousKey} to {@code replySender}. */
  void answerRequest(
      SourceMessage.DivergenceRequest request,
      @Nullable Key previousKey,
      Consumer<Reply> replySender) {
    List<Branch> branches = listBranches(request.range());
    long changeCount =
        branches.stream()
            .mapToLong(branch -> ChangedKeyListing.estimateChangeCount(branch.fork, branch.end))
            .sum();
    Key scanCursor =
        previousKey != null && SlotGroups.containsKey(scannedGroups, previousKey)
            ? previousKey
            : null;
    scope.readInBackground(
        (scanCursor == null ? Math.min(changeCount, MAX_PAGE_KEYS) : MAX_PAGE_KEYS)
            * Fullsync.METADATA_BYTES_PER_KEY,
        view ->
            scanCursor == null
                ? readIndex(view, branches, previousKey, request.maxReplyBytes())
                : scanGroup(view, branches, scanCursor, request.maxReplyBytes()),
        page -> {
          selectScan(page.selection);
          List<Key> keys = selectDivergedKeys(page);
          if (keys.isEmpty() && !page.last) {
            answerRequest(request, page.selection.getKeys().getLast(), replySender);
          } else {
            replySender.accept(
                new Reply(
                    new SinkMessage.DivergenceReply(request.requestId(), page.last),
                    Statements.createNames(keys)));
          }
        });
  }

  /** A group that shares no position with the sender has nothing to gain from the index. */
  private List<Branch> listBranches(LeafRange range) {
    List<Branch> branches = new ArrayList<>();
    for (int slotGroup : SlotGroups.listGroups(range.getSlotGroups())) {
      GroupState.Divergence divergence = context.state().groups.getValue(slotGroup).divergence();
      Version fork = divergence == null ? Version.ZERO : divergence.commonPosition().version();
      if (target.hasGap(slotGroup) && !fork.equals(Version.ZERO)) {
        branches.add(
            new Branch(slotGroup, fork, context.getPositions().getPosition(slotGroup).version()));
      }
    }
    return branches;
  }

  private static Page readIndex(
      PartitionView view, List<Branch> branches, @Nullable Key previousKey, long maxBytes) {
    var page = new ChangedKeyPage(previousKey, MAX_PAGE_KEYS, maxBytes);
    for (Branch branch : branches) {
      if (page.acceptsSlotGroup(branch.slotGroup)) {
        // Sketches find the keys that the index no longer has.
        var _ = view.scanChangedKeys(branch.slotGroup, branch.fork, branch.end, page::addKey);
      }
    }
    return new Page(page, view.getAllMetadata(page.getKeys()), page.isLast());
  }

  /** Returns the next keys of the slot group of {@code previousKey}, or else of the later ones. */
  private static Page scanGroup(
      PartitionView view, List<Branch> branches, Key previousKey, long maxBytes) {
    int slotGroup = previousKey.getSlotGroup();
    long lastHash = HashRange.convertLeaves(LeafRange.getSlotGroupLeaves(slotGroup)).last();
    var page = new ChangedKeyPage(previousKey, MAX_PAGE_KEYS, maxBytes);
    List<@Nullable KeyMetadata> metadata = new ArrayList<>();
    view.scanMetadata(
        new HashRange(previousKey.getHash(), lastHash),
        (key, stored) -> {
          page.addKey(key);
          if (page.isLast() && key.compareTo(previousKey) > 0) {
            metadata.add(stored);
          }
          return page.isLast();
        });
    if (!metadata.isEmpty()) {
      return new Page(page, metadata, false);
    }
    List<Branch> laterBranches =
        branches.stream().filter(branch -> branch.slotGroup > slotGroup).toList();
    return readIndex(view, laterBranches, previousKey, maxBytes);
  }

  private void selectScan(ChangedKeyPage page) {
    if (!page.isLast()) {
      int slotGroup = page.getKeys().getLast().getSlotGroup();
      LeafRange leaves = LeafRange.getSlotGroupLeaves(slotGroup);
      if (page.isScanCheaper(context.getStore().summarizeLeaves(leaves).getRecordCount())) {
        scannedGroups |= SlotGroups.createMask(slotGroup);
      }
    }
  }

  /** Omits the keys that have been repaired. A divergent tombstone has a placeholder by now. */
  private List<Key> selectDivergedKeys(Page page) {
    List<Key> keys = new ArrayList<>();
    List<Key> listedKeys = page.selection.getKeys();
    for (int index = 0; index < listedKeys.size(); index++) {
      Key key = listedKeys.get(index);
      KeyMetadata metadata = page.metadata.get(index);
      if (metadata != null
          && !metadata.isTombstone()
          && (metadata.version().equals(Version.ZERO)
              || !target.containsVersion(key.getSlotGroup(), metadata.version()))) {
        keys.add(key);
      }
    }
    return keys;
  }
}
