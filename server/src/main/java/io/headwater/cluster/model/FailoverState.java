package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.List;
import java.util.Objects;

/**
 * How the deployment replaces a lost source. It is part of the {@link SiteMembership}, so the
 * source's configuration decides, and sites with different configurations stay safe.
 *
 * @param changeRevision the revision of the membership that has set {@code mode}
 */
public record FailoverState(Mode mode, Version changeRevision, Fence fence) {
  public static final FailoverState INITIAL =
      new FailoverState(Mode.MANUAL, Version.ZERO, new Fence(Epochs.NONE, List.of()));

  /** A change between the first and the last passes through the second, at a majority. */
  public enum Mode {
    MANUAL,
    /** The source needs a lease, but no sink relies on that. */
    LEASED,
    AUTOMATIC
  }

  /**
   * Every partition of {@code sites} has promised {@code epoch}, so their earlier leases are void.
   */
  public record Fence(long epoch, List<String> sites) {
    public Fence {
      sites = List.copyOf(sites);
    }

    public boolean releasesVote(LeaseVote vote) {
      return vote.epoch() < epoch && sites.contains(vote.holder());
    }
  }

  public FailoverState {
    Objects.requireNonNull(mode, "mode is required");
    Objects.requireNonNull(changeRevision, "change_revision is required");
    Objects.requireNonNull(fence, "fence is required");
  }

  public boolean requiresLease() {
    return mode != Mode.MANUAL;
  }
}
