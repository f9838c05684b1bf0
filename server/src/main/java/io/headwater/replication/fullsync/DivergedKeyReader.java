package io.headwater.replication.fullsync;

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
record DivergedKeyReader(LeaderContext context, SessionScope scope, RepairTarget target) {
  private static final int MAX_PAGE_KEYS = 2048;

  /** {@code slotGroup} has left the sender's lineage at {@code fork}, and reached {@code end}. */
  private record Branch(int slotGroup, Version fork, Version end) {}

  /** Changed keys, with their current metadata at the same index. */
  private record Page(List<Key> keys, List<@Nullable KeyMetadata> metadata, boolean last) {}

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
    scope.readInBackground(
        Math.min(changeCount, MAX_PAGE_KEYS) * Fullsync.METADATA_BYTES_PER_KEY,
        view -> readPage(view, branches, previousKey, request.maxReplyBytes()),
        page -> {
          List<Key> keys = selectDivergedKeys(page);
          if (keys.isEmpty() && !page.last) {
            answerRequest(request, page.keys.getLast(), replySender);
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

  private static Page readPage(
      PartitionView view, List<Branch> branches, @Nullable Key previousKey, long maxBytes) {
    var page = new ChangedKeyPage(previousKey, MAX_PAGE_KEYS, maxBytes);
    for (Branch branch : branches) {
      if (page.acceptsSlotGroup(branch.slotGroup)) {
        // Sketches find the keys that the index no longer has.
        var _ = view.scanChangedKeys(branch.slotGroup, branch.fork, branch.end, page::addKey);
      }
    }
    List<Key> keys = page.getKeys();
    return new Page(keys, view.getAllMetadata(keys), page.isLast());
  }

  /** Omits the keys that have been repaired. A divergent tombstone has a placeholder by now. */
  private List<Key> selectDivergedKeys(Page page) {
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < page.keys.size(); index++) {
      Key key = page.keys.get(index);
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
