package io.headwater.cli;

import io.headwater.cli.backup.ProgressReporter;
import io.headwater.cli.backup.Transfer;
import io.headwater.config.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options of the commands that copy or read a backup's files. */
final class TransferOptions {
  private static final int MAX_PARALLELISM = 1024;

  /** Slower reads would let a node close the snapshot as abandoned. */
  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  @Option(
      names = "--max-rate",
      paramLabel = "SIZE",
      description =
          "The most bytes per second, for all nodes together. Each node also limits itself.")
  @Nullable String maxRate;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "The most partitions in progress. By default each node copies four.")
  @Nullable Integer parallelism;

  Transfer createTransfer(CommandSpec spec) {
    long bytesPerSecond;
    try {
      bytesPerSecond = maxRate == null ? Long.MAX_VALUE : Units.parseSize(maxRate);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--max-rate: " + e.getMessage(), e);
    }
    if (bytesPerSecond < MIN_BYTES_PER_SECOND) {
      throw new ParameterException(
          spec.commandLine(),
          "--max-rate=%s; expected at least %s"
              .formatted(maxRate, Units.formatSize(MIN_BYTES_PER_SECOND)));
    }
    if (parallelism != null && (parallelism < 1 || parallelism > MAX_PARALLELISM)) {
      throw new ParameterException(
          spec.commandLine(),
          "--parallelism=%d; expected 1 to %d".formatted(parallelism, MAX_PARALLELISM));
    }
    return new Transfer(
        parallelism, bytesPerSecond, new ProgressReporter(spec.commandLine().getErr()));
  }
}
