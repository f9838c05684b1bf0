package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cli.backup.Manifest;
import io.headwater.cli.backup.ProgressReporter;
import io.headwater.cli.backup.Transfer;
import io.headwater.config.Units;
import io.headwater.record.Epochs;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** What {@code backup} and {@code restore} share. */
abstract class TransferCommand extends AdminCommand {
  private static final int MAX_PARALLELISM = 32;

  /** Slower reads would let a node close the snapshot as abandoned. */
  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  @Parameters(paramLabel = "DIRECTORY", description = "The directory of the backup.")
  Path directory;

  @Option(
      names = "--max-rate",
      paramLabel = "SIZE",
      defaultValue = "1GiB",
      description = "The most compressed bytes to transfer per second.")
  String maxRate;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      defaultValue = "8",
      description = "The number of partitions to transfer at a time.")
  int parallelism;

  final Transfer createTransfer(ProgressReporter progress) {
    long bytesPerSecond;
    try {
      bytesPerSecond = Units.parseSize(maxRate);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--max-rate: " + e.getMessage(), e);
    }
    if (bytesPerSecond < MIN_BYTES_PER_SECOND) {
      throw new ParameterException(
          spec.commandLine(),
          "--max-rate=%s; expected at least %s"
              .formatted(maxRate, Units.formatSize(MIN_BYTES_PER_SECOND)));
    }
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new ParameterException(
          spec.commandLine(),
          "--parallelism=%d; expected 1 to %d".formatted(parallelism, MAX_PARALLELISM));
    }
    return new Transfer(parallelism, bytesPerSecond, progress);
  }

  static ObjectNode describeBackup(Manifest manifest, ProgressReporter progress) {
    return createOptions()
        .put("backup_site", manifest.site())
        .put("backup_epoch", Epochs.getNumber(manifest.getEpoch()))
        .put("partition_count", manifest.partitions().size())
        .put("key_count", manifest.getKeyCount())
        .put("bytes", manifest.getTotalBytes())
        .put("complete_through", manifest.getCompleteThrough().toString())
        .put("duration_seconds", progress.getElapsedSeconds());
  }

  /** Formats the result of {@link #describeBackup} as a sentence that starts with {@code verb}. */
  static String formatBackup(String verb, JsonNode report) {
    return String.format(
        Locale.ROOT,
        "%s %,d keys of %s (%,d bytes) in %.1f s. The backup has every write acknowledged before %s.%n",
        verb,
        report.path("key_count").asLong(),
        report.path("backup_site").asText(),
        report.path("bytes").asLong(),
        report.path("duration_seconds").asDouble(),
        report.path("complete_through").asText());
  }
}
