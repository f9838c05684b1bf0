package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.headwater.bench.load.ProcessBarrier;
import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.report.BenchmarkReport;
import io.headwater.cli.Main;
import io.headwater.client.ClientOptions;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The end of a {@code bench} run with two generator processes, which are threads here. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BenchBarrierTest {
  private static final String SINK = "site-b";
  private static final int PROCESS_COUNT = 2;

  /** The messages are at least 5 s apart. Without a barrier, process 1 compares after 15 s. */
  private static final int WAIT_MESSAGE_COUNT = 5;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private record Generator(FutureTask<Integer> exitCode, StringWriter progress, Path directory) {
    long countMessages(String text) {
      return progress.toString().lines().filter(line -> line.contains(text)).count();
    }

    RunRecording readRecording() throws IOException {
      return RunRecording.readFile(directory.resolve("recording.json"));
    }
  }

  @Test
  void processesSaveTheirRecordingsAndCompareOnlyAfterTheSinkHasCaughtUp() throws Exception {
    deployment.start(2, 1);
    for (Generator generator : startGenerators("--preload=only")) {
      assertThat(generator.exitCode.get()).as("%s", generator.progress).isZero();
    }
    deployment.runLocal("link", "cut");

    List<Generator> generators = startGenerators("--preload=skip");
    for (Generator generator : generators) {
      awaitMessages(generator, "Load stopped", 1);
    }
    awaitMessages(generators.getFirst(), "waiting for the sinks", WAIT_MESSAGE_COUNT);

    for (Generator generator : generators) {
      assertThat(generator.progress.toString()).doesNotContain("Compared all keys");
    }
    RunRecording savedRecording = mergeRecordings(generators);
    assertThat(savedRecording.load().mismatches().getExamples())
        .containsExactly("the final comparison has not finished");
    assertThat(BenchmarkReport.computeReport(savedRecording).valid()).isFalse();

    deployment.runLocal("link", "heal");
    for (Generator generator : generators) {
      // The cut makes the run invalid, so the exit code is not checked.
      var _ = generator.exitCode.get();
    }
    RunRecording finalRecording = mergeRecordings(generators);
    assertThat(finalRecording.load().mismatches().getExamples()).isEmpty();
    assertThat(finalRecording.comparison().comparedKeyCount()).isGreaterThanOrEqualTo(2000);
    assertThat(finalRecording.timeline()).isEqualTo(savedRecording.timeline());
  }

  @Test
  void waitForTheReleaseTimesOutUntilTheKeyIsDeleted() throws Exception {
    deployment.start(1, 1);
    var source =
        new SiteAddresses(SOURCE, deployment.getClient(SOURCE).getNodes(), ClientOptions.DEFAULT);
    var barrier = new ProcessBarrier(source, "comparison", PROCESS_COUNT);

    barrier.createKey();
    assertThatIOException()
        .isThrownBy(() -> barrier.awaitDeletion(Duration.ZERO))
        .withMessage("process 0 did not release the barrier comparison within 0 s");

    barrier.deleteKey();
    barrier.awaitDeletion(TestDeployment.TIMEOUT);
  }

  private List<Generator> startGenerators(String preloadOption) throws IOException {
    LocalNode source = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    LocalNode sink = deployment.getLocalDeployment().getNodes(SINK).getFirst();
    List<Generator> generators = new ArrayList<>();
    for (int processIndex = 0; processIndex < PROCESS_COUNT; processIndex++) {
      Path directory = deployment.getScratchDirectory().resolve("generator-" + processIndex);
      String[] arguments = {
        "bench",
        // The other modes end with a fullsync, which needs the link.
        "--mode=cpu",
        "--steady=1s",
        "--warm-up=1s",
        "--keys=2000",
        "--write-rate=100",
        "--processes=" + PROCESS_COUNT,
        "--process-index=" + processIndex,
        "--output-directory=" + directory,
        "--site=" + SOURCE + "=" + source.getClientAddress(),
        "--site=" + SINK + "=" + sink.getClientAddress(),
        "--admin=" + source.getAdminAddress(),
        preloadOption
      };
      var progress = new StringWriter();
      var exitCode =
          new FutureTask<>(
              () ->
                  Main.createCommandLine()
                      .setOut(new PrintWriter(new StringWriter()))
                      .setErr(new PrintWriter(progress))
                      .execute(arguments));
      Thread.ofPlatform().daemon().start(exitCode);
      deployment.registerResource(() -> exitCode.cancel(true));
      generators.add(new Generator(exitCode, progress, directory));
    }
    return generators;
  }

  private static void awaitMessages(Generator generator, String text, int expectedCount) {
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(generator.countMessages(text))
                    .as("messages with '%s' in %s", text, generator.progress)
                    .isGreaterThanOrEqualTo(expectedCount));
  }

  private static RunRecording mergeRecordings(List<Generator> generators) throws IOException {
    List<RunRecording> recordings = new ArrayList<>();
    for (Generator generator : generators) {
      recordings.add(generator.readRecording());
    }
    return RunRecording.mergeRecordings(recordings);
  }
}
