package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * States that {@code sourceSite} is the source in {@code epoch}. An epoch is <em>followed</em> once
 * a second site has accepted it. journal/epoch-order.md explains how claims are compared.
 *
 * @param baseEpoch the last followed epoch that the source's data derives from; {@code epoch} once
 *     that is followed itself
 * @param forced whether the claim also replaces a source that is streaming to a sink
 */
public record EpochClaim(long epoch, String sourceSite, long baseEpoch, boolean forced) {
  public static EpochClaim createFollowed(long epoch, String sourceSite) {
    return new EpochClaim(epoch, sourceSite, epoch, false);
  }

  static EpochClaim readFrom(ByteReader reader) {
    return new EpochClaim(
        reader.readLong(), reader.readString(), reader.readLong(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(epoch).writeString(sourceSite).writeLong(baseEpoch).writeBoolean(forced);
  }

  public boolean isFollowed() {
    return baseEpoch == epoch;
  }

  /** Returns whether this claim derives from a later followed epoch than {@code other} does. */
  public boolean hasLaterBase(EpochClaim other) {
    return baseEpoch > other.baseEpoch;
  }

  /** Returns the claim of the same source to {@code higherEpoch}, which no site follows yet. */
  public EpochClaim raiseEpoch(long higherEpoch) {
    return new EpochClaim(higherEpoch, sourceSite, baseEpoch, forced);
  }
}
