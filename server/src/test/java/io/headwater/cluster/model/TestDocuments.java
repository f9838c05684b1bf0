package io.headwater.cluster.model;

import io.headwater.config.Address;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.Collections;
import java.util.List;

/** Creates site metadata without a running site. */
public final class TestDocuments {
  /** The first epoch of the deployment, whose source is the site "a". */
  public static final long FIRST_EPOCH = Epochs.getHighestEpoch(1) - 7;

  private TestDocuments() {}

  /** Returns the document of the empty site {@code site}, whose configuration lists the members. */
  public static SiteMetadata createEmpty(String site, List<String> members, int partitionCount) {
    return new SiteMetadata(
        1,
        site.hashCode(),
        SiteMetadata.CLUSTER_VERSION,
        SiteLayout.createInitial(
            List.of(), new Placement(Collections.nCopies(partitionCount, List.of(0)), List.of())),
        EpochState.createEmpty("a"),
        new SiteMembership(
            Version.ZERO,
            Version.ZERO,
            members.stream()
                .map(name -> SiteMember.createNew(name, SiteMember.State.MEMBER))
                .toList(),
            FailoverState.INITIAL),
        VoterState.create(/* voter= */ false),
        members.stream()
            .filter(name -> !name.equals(site))
            .map(name -> new SiteEntry(name, 0, List.of(new Address(name, 7003)), List.of(), false))
            .toList(),
        List.of(),
        null,
        null,
        null);
  }

  /** Returns the document of the source "a" in {@link #FIRST_EPOCH}. */
  public static SiteMetadata createSource(List<String> members, int partitionCount) {
    return createEmpty("a", members, partitionCount)
        .createDeployment(EpochRecord.create(FIRST_EPOCH, "a", 1, /* forced= */ false));
  }
}
