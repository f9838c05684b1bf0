package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import java.util.Map;

/** Skips the fields of versions 2 and 3 of the replication state that later versions lack. */
final class AdoptionFields {
  private AdoptionFields() {}

  static void skipProgress(ByteReader reader, int formatVersion) {
    if (formatVersion < 4 && reader.readBoolean()) {
      var _ = reader.readString();
      skipOfferBasis(reader, formatVersion);
      var _ = reader.readVarint();
      var _ = reader.readVarint();
      var _ = reader.readBoolean();
    }
  }

  static Version readOfferHorizon(ByteReader reader, int formatVersion) {
    return formatVersion > 3
        ? Version.ZERO
        : reader.readList(input -> Map.entry(input.readString(), Version.readFrom(input))).stream()
            .map(Map.Entry::getValue)
            .reduce(Version.ZERO, Version::max);
  }

  static void skipOffers(ByteReader reader, int formatVersion) {
    for (long count = formatVersion == 3 ? reader.readVarint() : 0; count > 0; count--) {
      var _ = reader.readString();
      skipOfferBasis(reader, formatVersion);
      var _ = reader.readLong();
    }
  }

  static void skipEpochs(ByteReader reader, int formatVersion) {
    if (formatVersion == 3) {
      var _ = reader.readLong();
      var _ = reader.readVarint();
      var _ = reader.readBoolean();
    }
  }

  static void skipEvidence(ByteReader reader, int formatVersion) {
    if (formatVersion == 3) {
      var _ = History.readFrom(reader);
      var _ = readOfferHorizon(reader, formatVersion);
      var _ = reader.readNullable(Version::readFrom);
      for (int index = 0; index < 5; index++) {
        var _ = reader.readVarint();
      }
      var _ = Version.readFrom(reader);
      var _ = reader.readVarint();
      var _ = reader.readVarint();
    }
  }

  static void skipPrefix(ByteReader reader, int formatVersion) {
    if (formatVersion == 3) {
      var _ = History.readFrom(reader);
      var _ = Version.readFrom(reader);
    }
  }

  private static void skipOfferBasis(ByteReader reader, int formatVersion) {
    var _ = History.readFrom(reader);
    var _ = Coverage.readFrom(reader);
    var _ = Version.readFrom(reader);
    var _ = Version.readFrom(reader);
    var _ = reader.readBoolean();
    if (formatVersion == 3) {
      var _ = reader.readVarint();
    }
    var _ = reader.readList(ByteReader::readLong);
    var _ = Version.readFrom(reader);
    skipPrefix(reader, formatVersion);
  }
}
