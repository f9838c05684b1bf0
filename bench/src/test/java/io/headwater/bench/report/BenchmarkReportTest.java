package io.headwater.bench.report;

import static io.headwater.bench.report.SyntheticRun.createSample;
import static io.headwater.bench.report.SyntheticRun.recordRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.recording.StatusSample;
import io.headwater.bench.report.Condition.Verdict;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class BenchmarkReportTest {
  private final SyntheticRun run = new SyntheticRun();

  @Test
  void computesTheFiguresOfAValidRun() {
    BenchmarkReport report = run.computeReport();
    assertThat(report.conditions()).allMatch(condition -> condition.verdict() == Verdict.PASS);
    assertThat(report.lag().catchUpSeconds()).isEqualTo(10);
    assertThat(report.lag().catchUpRatio()).isEqualTo(0.25);
    assertThat(report.lag().statusCatchUpSeconds()).isEqualTo(10.01);
    assertThat(report.link().steady())
        .isEqualTo(new LinkFigures.Traffic(20_000, 50, 5, 0.25, 0.025));
    assertThat(report.link().catchUp()).isEqualTo(new LinkFigures.Traffic(50_000, 40, 4, 1, 0.1));
    assertThat(report.link().repair()).isEqualTo(new LinkFigures.Repair(40_000, 37.5, 50));
    assertThat(report.link().roofline())
        .isEqualTo(new LinkFigures.Roofline(200, 4000, 0.3333, 10.0));
    assertThat(report.resources().phases().get("steady").cpuMicrosPerWrite())
        .containsEntry("a", 500.0);
    assertThat(report.scale())
        .startsWith("1/300 of the load")
        .contains("400 keys", "with page cache");
    assertThat(report.link().lastTenthUtilization()).isEqualTo(1);
    assertThat(report.resources().phases().get("catch_up").cpuSeconds()).containsEntry("a", 5.0);
    assertThat(report.resources().phases().get("cut").diskGrowthMb()).containsEntry("a-1", 40.0);
    assertThat(report.resources().cpuMicrosPerWrite()).isNull();
  }

  @Test
  void addsTheBytesBeforeASecondCutToTheRepair() {
    run.outage = BenchmarkPlan.Outage.SECOND_CUT;
    run.linkUp = new Interval(48, 50);
    run.resources.replaceAll(
        sample ->
            createSample(
                (int) sample.timeSeconds(),
                sample.link().sentBytes() + (sample.timeSeconds() >= 49 ? 800_000 : 0),
                1000));

    assertThat(run.computeReport().link().repair())
        .isEqualTo(new LinkFigures.Repair(40_000, 47.5, 60));
  }

  @ParameterizedTest
  @CsvSource({
    "SECOND_CUT, fullsync, PASS",
    "SECOND_CUT, streaming, FAIL",
    "PAUSED_SINK, paused, PASS",
    "PAUSED_SINK, fullsync, FAIL"
  })
  void requiresTheSinkStateOfTheOutage(BenchmarkPlan.Outage outage, String state, Verdict verdict) {
    run.outage = outage;
    run.linkUp = new Interval(48, 50);
    run.statuses.add(new StatusSample(new Interval(49.5, 49.6), "b", state, 30, 0, 0));

    assertThat(run.computeReport().conditions())
        .filteredOn(condition -> condition.name().equals("sink_state_before_last_cut"))
        .extracting(Condition::verdict)
        .containsExactly(verdict);
  }

  @Test
  void takesCpuPerWriteAndPerReadFromSeparatePhases() {
    run.mode = BenchmarkPlan.Mode.CPU;
    run.resources.add(createSample(100, 0, 1000));
    recordRequests(run.load.sites().getFirst().readLatencies(), 45, 60_000, 1);
    ResourceFigures resources = run.computeReport().resources();
    assertThat(resources.cpuMicrosPerWrite()).isEqualTo(500);
    assertThat(resources.cpuMicrosPerRead()).isEqualTo(Map.of("a", 250.0));
  }

  @Test
  void reportsEchoLatencyAndStealTimeInTheirWindow() {
    recordRequests(run.echoLatencies, 95, 100, 40);
    assertThat(run.computeReport().requests().windows())
        .filteredOn(window -> window.echoP99Ms() > 0 || window.stealSeconds() > 0)
        .singleElement()
        .matches(
            window ->
                window.startSeconds() == 90
                    && window.echoP99Ms() >= 40
                    && window.stealSeconds() == 9);
  }

  @Test
  void judgesARollingRestartByItsSlowestWriteItsLagAndItsUnknownOutcomes() {
    run.fault = BenchmarkPlan.Fault.RESTART;
    run.restarts.add(new RunRecording.Restart("a-1", new Interval(61, 65)));
    recordRequests(run.load.writeLatencies(), 61, 1, 2100);
    recordRequests(run.load.getLeader("a-1").writeLatencies(), 61, 1, 2100);
    run.load.unknownOutcomes().recordError("connection closed");
    BenchmarkReport report = run.computeReport();
    assertThat(report.lag().faultRecoverySeconds()).isEqualTo(9);
    assertThat(report.requests().restartWindows().getFirst().leaders().get("a-1").writeMaxMs())
        .isBetween(2100.0, 2120.0);
    assertThat(report.conditions())
        .filteredOn(condition -> condition.verdict() == Verdict.FAIL)
        .extracting(Condition::name)
        .containsExactly("slowest_write_ms", "no_unknown_outcomes", "lag_recovery_seconds");
  }

  static Stream<Arguments> listViolations() {
    return Stream.of(
        createCase(
            "requests_on_schedule",
            run -> recordRequests(run.load.sites().get(2).readLatencies(), 5, 1100, 1500)),
        createCase("write_p99_ms", run -> recordRequests(run.load.writeLatencies(), 5, 1100, 26)),
        // These writes are 2% of those of the catch-up, and 0.2% of all.
        createCase("write_p99_ms", run -> recordRequests(run.load.writeLatencies(), 65, 200, 26)),
        createCase(
            "read_p99_ms_in_every_window",
            run -> recordRequests(run.load.sites().get(2).readLatencies(), 65, 110, 11)),
        createCase("steady_lag_p99_seconds", run -> run.recordLag(5, 6, 2100)),
        createCase("caught_up", run -> run.recordLag(70, 95, 2100)),
        createCase("lag_p99_seconds_after_catch_up", run -> run.recordLag(80, 81, 2100)),
        createCase("queue_overflowed", run -> run.recovery = BenchmarkPlan.Recovery.OVERFLOW),
        createCase("rebuild_finished", run -> run.rebuild = true),
        createCase("no_wrong_answers", run -> run.load.wrongAnswers().recordError("stale")),
        createCase("final_values_equal", run -> run.load.mismatches().recordError("missing")),
        createCase("final_key_counts_equal", run -> run.keyCounts.put("c", 401L)),
        createCase("status_understatement_seconds", run -> run.recordStatus(65, 44)),
        createCase(
            "resident_bytes",
            run -> run.resources.add(createSample(100, 0, SyntheticRun.MEMORY_BOUND_BYTES + 1))),
        createCase(
            "queue_bytes",
            run ->
                run.resources.add(createSample(100, 0, 1, 1, SyntheticRun.QUEUE_BOUND_BYTES + 1))),
        createCase(
            "resident_and_cached_bytes",
            run ->
                run.resources.add(createSample(100, 0, 1, SyntheticRun.MEMORY_BOUND_BYTES + 1, 1))),
        createCase("no_unplanned_node_exit", run -> run.resources.add(createSample(100, 0, 0))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listViolations")
  void eachConditionCanFail(String name, Consumer<SyntheticRun> violation) {
    violation.accept(run);
    BenchmarkReport report = run.computeReport();
    assertThat(report.valid()).isFalse();
    assertThat(listNames(report, Verdict.FAIL)).contains(name);
  }

  @Test
  void catchUpEndsWhenLagExceedsItsBoundForTheLastTime() {
    run.recordLag(80, 81, 2100);
    assertThat(run.computeReport().lag().catchUpSeconds()).isEqualTo(21);
  }

  @Test
  void listsWindowsWithARestartSeparately() {
    run.restarts.add(new RunRecording.Restart("a-1", new Interval(38, 41)));
    run.resources.set(39, createSample(39, 2_000_000, 0));
    recordRequests(run.load.sites().getFirst().readLatencies(), 40, 500, 900);
    BenchmarkReport report = run.computeReport();
    assertThat(report.valid()).isTrue();
    assertThat(report.requests().restartWindows())
        .extracting(RequestFigures.Window::startSeconds)
        .containsExactly(30.0, 40.0);
  }

  @Test
  void conditionsWithoutSamplesMakeTheRunIncomplete() {
    run.resources.clear();
    run.statuses.clear();
    BenchmarkReport report = run.computeReport();
    assertThat(report.link()).isNull();
    assertThat(report.valid()).isFalse();
    assertThat(report.verdict()).isEqualTo(BenchmarkReport.Verdict.INCOMPLETE);
    assertThat(listNames(report, Verdict.NOT_MEASURED))
        .containsExactly(
            "status_understatement_seconds",
            "resident_bytes",
            "resident_and_cached_bytes",
            "queue_bytes",
            "no_unplanned_node_exit");
  }

  @Test
  void missingKeyCountsAreNotMeasured() {
    var run = new SyntheticRun();
    run.keyCounts.clear();
    assertThat(listNames(run.computeReport(), Verdict.NOT_MEASURED))
        .containsExactly("final_key_counts_equal");
  }

  @Test
  void mergesTheRecordingFilesOfSeveralProcesses(@TempDir Path directory) throws Exception {
    List<RunRecording> recordings = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      var part = new SyntheticRun();
      part.processCount = 2;
      part.processIndex = index;
      part.recordLag(70, 70 + 4 * index, 2100);
      part.buildRecording().writeFile(directory.resolve("recording.json"));
      recordings.add(RunRecording.readFile(directory.resolve("recording.json")));
    }
    var report = BenchmarkReport.computeReport(RunRecording.mergeRecordings(recordings));
    assertThat(report.conditions()).allMatch(condition -> condition.verdict() == Verdict.PASS);
    assertThat(report.requests().writes().offeredCount()).isEqualTo(200_000);
    assertThat(report.lag().catchUpSeconds()).isEqualTo(14);
    assertThatThrownBy(() -> RunRecording.mergeRecordings(recordings.subList(0, 1)))
        .hasMessageContaining("each of 2 processes");
  }

  @Test
  void searchStepFailsIfLagGrowsEvenWithinItsBound() {
    var interval = new Interval(70, 100);
    assertThat(SearchStepEvaluator.evaluateStep(run.load, 1000, interval).failure()).isNull();
    run.recordLag(90, 100, 400);
    assertThat(SearchStepEvaluator.evaluateStep(run.load, 1000, interval).failure())
        .contains("lag grows");
  }

  @Test
  void plotIsWellFormedAndHasOneCurvePerSeries() throws Exception {
    byte[] svg = LagPlot.renderSvg(run.buildRecording()).getBytes(StandardCharsets.UTF_8);
    var document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg));
    assertThat(document.getElementsByTagName("polyline").getLength()).isEqualTo(6);
  }

  private static Arguments createCase(String name, Consumer<SyntheticRun> violation) {
    return arguments(name, violation);
  }

  private static List<String> listNames(BenchmarkReport report, Verdict verdict) {
    return report.conditions().stream()
        .filter(condition -> condition.verdict() == verdict)
        .map(Condition::name)
        .toList();
  }
}
