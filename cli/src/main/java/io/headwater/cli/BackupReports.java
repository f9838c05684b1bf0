package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cli.backup.Manifest;
import io.headwater.cli.backup.ReplicaCopier;
import io.headwater.cli.backup.Transfer;
import io.headwater.record.Epochs;
import java.util.Locale;

/** The JSON and text results of the backup commands. */
final class BackupReports {
  private BackupReports() {}

  static ObjectNode describeBackup(int number, Manifest manifest) {
    return AdminCommand.createOptions()
        .put("backup", number)
        .put("backup_site", manifest.site())
        .put("backup_epoch", Epochs.getNumber(manifest.getEpoch()))
        .put("partition_count", manifest.partitions().size())
        .put("key_count", manifest.getKeyCount())
        .put("bytes", manifest.getTotalBytes())
        .put("complete_through", manifest.getCompleteThrough().toString());
  }

  static ObjectNode describeTransfer(int number, Manifest manifest, Transfer transfer) {
    return describeBackup(number, manifest)
        .put("duration_seconds", transfer.getProgress().getElapsedSeconds());
  }

  static ObjectNode describeCopy(
      int number, Manifest manifest, Transfer transfer, ReplicaCopier.Totals totals) {
    return describeTransfer(number, manifest, transfer)
        .put("copied_bytes", totals.copiedBytes())
        .put("relayed_bytes", totals.relayedBytes());
  }

  /** Formats the result of either method above as sentences that start with {@code verb}. */
  static String formatTransfer(String verb, JsonNode report) {
    JsonNode copiedBytes = report.path("copied_bytes");
    return String.format(
        Locale.ROOT,
        "%s %,d keys of %s (%,d bytes%s) in %.1f s. Backup %d has every write acknowledged before %s.%n",
        verb,
        report.path("key_count").asLong(),
        report.path("backup_site").asText(),
        report.path("bytes").asLong(),
        copiedBytes.isMissingNode()
            ? ""
            : String.format(Locale.ROOT, "; %,d copied", copiedBytes.asLong()),
        report.path("duration_seconds").asDouble(),
        report.path("backup").asInt(),
        report.path("complete_through").asText());
  }

  /**
   * Formats the results of {@link #describeBackup} in {@code backups}, and then the errors in
   * {@code damaged_backups}, as a table.
   */
  static String formatList(JsonNode report) {
    var text =
        new StringBuilder(
            "BACKUP  COMPLETE THROUGH          EPOCH            KEYS                BYTES  SITE\n");
    for (JsonNode backup : report.path("backups")) {
      text.append(
          String.format(
              Locale.ROOT,
              "%6d  %-24s  %5d  %,14d  %,19d  %s%n",
              backup.path("backup").asInt(),
              backup.path("complete_through").asText(),
              backup.path("backup_epoch").asInt(),
              backup.path("key_count").asLong(),
              backup.path("bytes").asLong(),
              backup.path("backup_site").asText()));
    }
    for (JsonNode backup : report.path("damaged_backups")) {
      text.append(
          String.format(
              Locale.ROOT,
              "%6d  unreadable: %s%n",
              backup.path("backup").asInt(),
              backup.path("error").asText()));
    }
    return text.toString();
  }
}
