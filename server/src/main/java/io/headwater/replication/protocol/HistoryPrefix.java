package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/** The changes of {@code history} through {@code end}. */
public record HistoryPrefix(History history, Version end) {
  public static final HistoryPrefix EMPTY = new HistoryPrefix(History.EMPTY, Version.ZERO);

  public static HistoryPrefix readFrom(ByteReader reader) {
    return new HistoryPrefix(History.readFrom(reader), Version.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    history.writeTo(writer);
    end.writeTo(writer);
  }

  public boolean containsVersion(Version version) {
    return history.containsVersion(version) && !version.isAfter(end);
  }
}
