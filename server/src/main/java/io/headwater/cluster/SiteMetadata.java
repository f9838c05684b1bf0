package io.headwater.cluster;

import io.headwater.config.NodeConfig;
import io.headwater.raft.Membership;
import io.headwater.record.Epochs;
import io.headwater.replication.SiteDirective;
import io.headwater.replication.SiteDirective.RemoteSite;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The document that the metadata group replicates.
 *
 * @param revision 0 for the document computed from the configuration; one higher with each change
 * @param drain the switchover that currently makes the source refuse writes
 * @param promotion the last promotion of this site, without its detail per partition
 */
public record SiteMetadata(
    long revision,
    List<Member> members,
    Placement placement,
    long epoch,
    String sourceSite,
    List<RemoteSite> remoteSites,
    @Nullable Drain drain,
    @Nullable PromotionReport promotion) {

  /** A node of the site. Identifiers are never reused, and placement refers only to them. */
  public record Member(int nodeId, String name, String zone, String clientAddress) {}

  /** A switchover's pause of writes, which ends by itself after {@code timeoutMillis}. */
  public record Drain(long drainId, String target, int coordinatorNodeId, long timeoutMillis) {}

  static SiteMetadata createInitial(NodeConfig config) {
    List<NodeConfig.ClusterNode> nodes = config.cluster().nodes();
    List<Member> members =
        IntStream.range(0, nodes.size())
            .mapToObj(
                nodeId -> {
                  NodeConfig.ClusterNode node = nodes.get(nodeId);
                  return new Member(
                      nodeId, node.name(), node.zone(), node.addresses().client().toString());
                })
            .toList();
    return new SiteMetadata(
        0,
        members,
        Placement.computeInitial(
            members.stream().map(Member::zone).toList(),
            config.cluster().partitionCount(),
            config.cluster().replicationFactor()),
        Epochs.NONE,
        config.replication().initialSource(),
        config.replication().sites().stream()
            .map(site -> new RemoteSite(site.name(), false, 0))
            .toList(),
        null,
        null);
  }

  SiteDirective toDirective() {
    return new SiteDirective(revision, epoch, sourceSite, drain != null, remoteSites);
  }

  List<Integer> getNodeIds() {
    return members.stream().map(Member::nodeId).toList();
  }

  Membership getMetadataMembership() {
    List<Integer> voters = placement.metadataVoters().stream().sorted().toList();
    return new Membership(
        voters, getNodeIds().stream().filter(nodeId -> !voters.contains(nodeId)).toList());
  }

  boolean hasDrain(long drainId) {
    return drain != null && drain.drainId() == drainId;
  }

  SiteMetadata withRevision(long value) {
    return new SiteMetadata(
        value, members, placement, epoch, sourceSite, remoteSites, drain, promotion);
  }

  /**
   * Returns this document unless {@code newEpoch} is higher. A new epoch ends any drain, and a new
   * source withdraws all resets.
   */
  SiteMetadata raiseEpoch(long newEpoch, String newSource) {
    if (newEpoch <= epoch) {
      return this;
    }
    List<RemoteSite> sites =
        newSource.equals(sourceSite)
            ? remoteSites
            : remoteSites.stream()
                .map(site -> new RemoteSite(site.name(), site.paused(), 0))
                .toList();
    return new SiteMetadata(
        revision, members, placement, newEpoch, newSource, sites, null, promotion);
  }

  SiteMetadata withRemoteSites(List<RemoteSite> value) {
    return new SiteMetadata(
        revision, members, placement, epoch, sourceSite, value, drain, promotion);
  }

  SiteMetadata withDrain(@Nullable Drain value) {
    return new SiteMetadata(
        revision, members, placement, epoch, sourceSite, remoteSites, value, promotion);
  }

  SiteMetadata endDrain(long drainId) {
    return hasDrain(drainId) ? withDrain(null) : this;
  }

  SiteMetadata withPromotion(PromotionReport value) {
    return new SiteMetadata(
        revision, members, placement, epoch, sourceSite, remoteSites, drain, value);
  }
}
