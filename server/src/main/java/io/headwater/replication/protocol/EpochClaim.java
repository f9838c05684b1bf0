package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;

/**
 * States that {@code sourceSite} is the source in {@code epoch}. An epoch is <em>followed</em> once
 * a second site has accepted it. journal/epoch-order.md explains how claims are compared.
 *
 * @param baseEpoch the last followed epoch that the source's data derives from; {@code epoch} once
 *     that is followed itself
 * @param forced whether the claim also replaces a source that is streaming to a sink
 * @param handoverEpoch the epoch in which the source of {@code baseEpoch} has handed over, without
 *     knowing whether its target has accepted that; otherwise {@link Epochs#NONE}
 */
public record EpochClaim(
    long epoch, String sourceSite, long baseEpoch, boolean forced, long handoverEpoch) {
  public EpochClaim(long epoch, String sourceSite, long baseEpoch, boolean forced) {
    this(epoch, sourceSite, baseEpoch, forced, Epochs.NONE);
  }

  /** Returns the claim that the drained source of {@code baseEpoch} makes for {@code target}. */
  public static EpochClaim createHandover(long epoch, String target, long baseEpoch) {
    return new EpochClaim(epoch, target, baseEpoch, true, epoch);
  }

  public static EpochClaim createFollowed(long epoch, String sourceSite) {
    return new EpochClaim(epoch, sourceSite, epoch, false);
  }

  static EpochClaim readFrom(ByteReader reader) {
    return new EpochClaim(
        reader.readLong(),
        reader.readString(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(epoch)
        .writeString(sourceSite)
        .writeLong(baseEpoch)
        .writeBoolean(forced)
        .writeLong(handoverEpoch);
  }

  public boolean isFollowed() {
    return baseEpoch == epoch;
  }

  /**
   * Returns whether {@code sourceSite} is the target of a handover that it may not have accepted.
   */
  public boolean isHandover() {
    return handoverEpoch != Epochs.NONE && handoverEpoch == epoch;
  }

  /** Returns whether this claim derives from a followed epoch that {@code other} has missed. */
  public boolean hasLaterBase(EpochClaim other) {
    return baseEpoch > other.baseEpoch && baseEpoch != other.handoverEpoch;
  }

  /** Returns the claim of the same source to {@code higherEpoch}, which no site follows yet. */
  public EpochClaim raiseEpoch(long higherEpoch) {
    return new EpochClaim(higherEpoch, sourceSite, baseEpoch, forced, handoverEpoch);
  }
}
