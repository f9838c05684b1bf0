package io.headwater.bench;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.local.CredentialsOptions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a run against sites that are already running. */
final class RemoteOptions {
  /**
   * Separates the preload from the run, so that copies of one large data set serve several runs.
   */
  enum Preload {
    FIRST,
    ONLY,
    SKIP
  }

  @Option(
      names = "--site",
      paramLabel = "NAME=HOST:PORT[,HOST:PORT...]",
      description = "A running site and its client addresses: first the source, then each sink.")
  List<String> sites = new ArrayList<>();

  @Option(
      names = "--admin",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Admin addresses of the running source, for status and fullsync.")
  List<String> adminAddresses = new ArrayList<>();

  @Mixin CredentialsOptions credentials = new CredentialsOptions();

  @Option(
      names = "--cut-command",
      paramLabel = "COMMAND",
      description = "Shell command that cuts the link. Without it, cut it at the printed time.")
  @Nullable String cutCommand;

  @Option(
      names = "--heal-command",
      paramLabel = "COMMAND",
      description = "Shell command that ends the cut.")
  @Nullable String healCommand;

  @Option(
      names = "--cap-command",
      paramLabel = "COMMAND",
      description =
          "Shell command that caps the link at $1 Mbit/s, to lift the cap for the preload.")
  @Nullable String capCommand;

  @Option(
      names = "--restart-command",
      paramLabel = "COMMAND",
      description =
          "Shell command that restarts the node $1, such as site-a-2, with the signal $2, KILL or"
              + " TERM, and waits for it.")
  @Nullable String restartCommand;

  @Option(
      names = "--link-bytes-command",
      paramLabel = "COMMAND",
      description = "Shell command that prints the source's cumulative bytes: SENT RECEIVED.")
  @Nullable String linkBytesCommand;

  @Option(
      names = "--process-index",
      paramLabel = "N",
      description = "This generator's index. Process 0 injects the faults and reads status.")
  int processIndex;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "When the warm-up starts, in RFC 3339. Default: after all preloads.")
  @Nullable Instant startTime;

  @Option(
      names = "--preload",
      description = "first; only, to stop after it; or skip, if the sites hold its unchanged keys.")
  Preload preload = Preload.FIRST;

  @Option(
      names = "--other-keys",
      paramLabel = "N",
      description = "With several processes: the constant number of keys of other programs.")
  long otherKeyCount;

  /** Throws {@link IllegalArgumentException} if these options cannot carry out {@code plan}. */
  void validateOptions(BenchmarkPlan plan) {
    int processCount = plan.load().processCount();
    if (processIndex < 0 || processIndex >= processCount) {
      throw new IllegalArgumentException(
          "--process-index is %d; expected 0 to %d".formatted(processIndex, processCount - 1));
    }
    if (processCount > 1 && sites.isEmpty()) {
      throw new IllegalArgumentException("--processes above 1 requires --site");
    }
    if (preload != Preload.FIRST && sites.isEmpty()) {
      throw new IllegalArgumentException("--preload only and --preload skip require --site");
    }
    if ((cutCommand == null) != (healCommand == null)) {
      throw new IllegalArgumentException("--cut-command and --heal-command require each other");
    }
    if (credentials.hasClientFile() && !adminAddresses.isEmpty() && !credentials.hasAdminFile()) {
      throw new IllegalArgumentException("--admin with --credentials requires --admin-credentials");
    }
    if (!sites.isEmpty() && plan.schedule().rebuild() && adminAddresses.isEmpty()) {
      throw new IllegalArgumentException("--rebuild with --site requires --admin");
    }
    if (!sites.isEmpty()
        && plan.schedule().fault() != BenchmarkPlan.Fault.NONE
        && restartCommand == null) {
      throw new IllegalArgumentException("--fault with --site requires --restart-command");
    }
    if (sites.isEmpty()) {
      if (!adminAddresses.isEmpty()
          || credentials.hasClientFile()
          || credentials.hasAdminFile()
          || cutCommand != null
          || capCommand != null
          || restartCommand != null
          || linkBytesCommand != null) {
        throw new IllegalArgumentException(
            "--admin and the credentials and command options require --site");
      }
    } else if (processIndex == 0
        && restartCommand == null
        && plan.mode() == BenchmarkPlan.Mode.CUT
        && (plan.schedule().restartDuringCut() || plan.schedule().killDuringCatchUp())) {
      throw new IllegalArgumentException(
          "restarts of running sites require --restart-command; or pass --no-restarts");
    }
  }
}
