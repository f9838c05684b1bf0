package io.headwater.admin;

import io.headwater.cluster.operations.LostWriteOperations;
import io.headwater.command.RecordContents;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.UnresolvedWrite;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A page of {@code lost-writes list}. Byte arrays appear as Base64. */
record LostWriteExport(List<Write> writes, @Nullable String nextCursor) {
  private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

  /**
   * One lost write.
   *
   * @param key printable ASCII, with other bytes as {@code \xNN}
   * @param continuation see {@link UnresolvedWrite}
   * @param type the reply of {@code TYPE}: "none" for a delete
   * @param elementsBase64 see {@link RecordContents}
   */
  record Write(
      String key,
      byte[] keyBase64,
      String version,
      int epoch,
      String group,
      boolean superseded,
      boolean quarantined,
      boolean uncertain,
      boolean continuation,
      String type,
      @Nullable Instant expiresAt,
      List<byte[]> elementsBase64) {}

  /** Returns the key that {@link Write#key} shows as {@code text}. Other characters are UTF-8. */
  static byte[] parseKey(String text) {
    String oneCharacterPerByte =
        new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    return ESCAPED_BYTE
        .matcher(oneCharacterPerByte)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  static LostWriteExport convertPage(LostWriteOperations.Page page) {
    return new LostWriteExport(
        page.writes().stream().map(LostWriteExport::convertWrite).toList(), page.nextCursor());
  }

  private static Write convertWrite(UnresolvedWrite write) {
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
        write.epoch(),
        write.group(),
        write.superseded(),
        write.quarantined(),
        write.uncertain(),
        write.continuation(),
        contents.type(),
        expiryMillis == Records.NO_EXPIRY ? null : Instant.ofEpochMilli(expiryMillis),
        contents.elements());
  }
}
