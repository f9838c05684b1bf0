package io.headwater.admin;

import io.headwater.cluster.TakeoverRecords.LostWritePage;
import io.headwater.command.RecordContents;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.ReplicationControl.LostWrite;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of {@code lost-writes list}. Byte arrays appear as Base64. */
record LostWriteExport(List<Write> writes, @Nullable String nextCursor) {
  /**
   * One lost write.
   *
   * @param key printable ASCII, with other bytes as {@code \xNN}
   * @param type the reply of {@code TYPE}: "none" for a delete
   * @param elementsBase64 see {@link RecordContents}
   */
  record Write(
      String key,
      byte[] keyBase64,
      String version,
      boolean superseded,
      String type,
      @Nullable Instant expiresAt,
      List<byte[]> elementsBase64) {}

  static LostWriteExport convertPage(LostWritePage page) {
    return new LostWriteExport(
        page.writes().stream().map(LostWriteExport::convertWrite).toList(), page.nextCursor());
  }

  private static Write convertWrite(LostWrite write) {
    byte[] record = write.record();
    RecordContents contents =
        record == null
            ? new RecordContents("none", List.of())
            : RecordContents.decodeRecord(record);
    long expiryMillis = record == null ? Records.NO_EXPIRY : Records.getExpiryMillis(record);
    return new Write(
        new Key(write.key()).toString(),
        write.key(),
        write.version().toString(),
        write.superseded(),
        contents.type(),
        expiryMillis == Records.NO_EXPIRY ? null : Instant.ofEpochMilli(expiryMillis),
        contents.elements());
  }
}
