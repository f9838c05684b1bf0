package io.headwater.checker.faults;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.Workload;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Responds to the loss of a running source site with a failover and a failback. */
public final class FailoverRunbook {
  /** The source is lost if none of its nodes has answered for this long. */
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Operator operator;
  private final Recorder recorder;
  private final Workload workload;
  private final Site source;
  private final Site target;

  /** The operator's first site is the source, and its second site takes over. */
  public FailoverRunbook(Operator operator, Workload workload) {
    this.operator = operator;
    this.workload = workload;
    recorder = operator.recorder();
    source = operator.sites().get(0);
    target = operator.sites().get(1);
  }

  /** Handles each loss that is detected within {@code duration}, until its failback has ended. */
  public void watchSource(Duration duration) throws IOException, InterruptedException {
    long lastAnswerMicros = recorder.getTimeMicros();
    long endMicros = lastAnswerMicros + duration.toNanos() / 1000;
    while (recorder.getTimeMicros() < endMicros) {
      OptionalLong answerMicros = probeSource();
      if (answerMicros.isPresent()) {
        lastAnswerMicros = answerMicros.getAsLong();
      } else if (recorder.getTimeMicros() - lastAnswerMicros >= SOURCE_TIMEOUT.toNanos() / 1000) {
        runFailoverAndFailback(lastAnswerMicros);
        lastAnswerMicros = recorder.getTimeMicros();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void runFailoverAndFailback(long sourceLossMicros)
      throws IOException, InterruptedException {
    operator.printProgress(source.name() + " is unreachable; promoting " + target.name());
    operator.promoteSite(target, sourceLossMicros, /* steadyState= */ false, /* forced= */ false);
    operator.printProgress(target.name() + " is the source; waiting for " + source.name());
    workload.readAllKeys(target, false, operator.timeout());
    operator.awaitRecovery(target);
    operator.printProgress(source.name() + " has rejoined");
    operator.recordRejoin(source);
    var lostWrites = new LostWriteRunbook(operator, workload);

    lostWrites.applyWrites(source, target);
    operator.runSwitchover(target, source);
    operator.printProgress(source.name() + " is the source again");
    recorder.recordEvent(new Event.Fault("failover", sourceLossMicros, recorder.getTimeMicros()));
  }

  /** Returns the time of the last answer, which can precede the timeout of another node's probe. */
  private OptionalLong probeSource() throws InterruptedException {
    List<Callable<Long>> probes = source.adminClients().stream().map(this::createProbe).toList();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAll(probes, SOURCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).stream()
          .filter(probe -> probe.state() == Future.State.SUCCESS)
          .mapToLong(Future::resultNow)
          .max();
    }
  }

  private Callable<Long> createProbe(AdminClient client) {
    return () -> {
      client.getText("/healthz");
      return recorder.getTimeMicros();
    };
  }
}
