package io.headwater.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
  /** Exits with its argument as the error, or else stays alive for five minutes. */
  static final class ChildProcess {
    public static void main(String[] arguments) throws InterruptedException {
      if (arguments.length > 0) {
        ManagedProcess.exitWithError(new IOException(arguments[0]));
      }
      Thread.sleep(Duration.ofMinutes(5));
    }

    private ChildProcess() {}
  }

  private ManagedProcess process;

  @BeforeEach
  void createProcess(@TempDir Path directory) {
    process = new ManagedProcess("child", directory);
  }

  @AfterEach
  void killProcess() throws IOException {
    ManagedProcess.killAll(List.of(process));
  }

  @Test
  void pausesResumesAndStopsPausedProcess() throws IOException {
    process.start(true, Map.of(), List.of(), ChildProcess.class.getName());
    long pid = process.findProcess().orElseThrow().pid();

    process.setPaused(true);
    assertThat(ProcessInfo.readFromPs(pid).orElseThrow().paused()).isTrue();
    process.setPaused(false);
    assertThat(ProcessInfo.readFromPs(pid).orElseThrow().paused()).isFalse();
    process.setPaused(true);
    ManagedProcess.stopAll(List.of(process));

    assertThat(ProcessInfo.readFromPs(pid)).isEmpty();
    assertThatThrownBy(() -> process.setPaused(true)).hasMessage("child is not running");
  }

  @Test
  void doesNotSignalAnotherProcessWithTheSamePid(@TempDir Path staleDirectory) throws IOException {
    process.start(true, Map.of(), List.of(), ChildProcess.class.getName());
    long pid = process.findProcess().orElseThrow().pid();
    Files.writeString(staleDirectory.resolve("process"), pid + " another-boot/1\n");
    var staleProcess = new ManagedProcess("stale", staleDirectory);

    ManagedProcess.killAll(List.of(staleProcess));

    assertThat(staleProcess.isAlive()).isFalse();
    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void reportsTheErrorOfTheLatestRun() throws IOException {
    process.start(true, Map.of(), List.of(), ChildProcess.class.getName(), "first cause");
    await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
    assertThatThrownBy(process::checkAlive).hasMessageStartingWith("child exited: first cause (");

    process.start(true, Map.of(), List.of("-XX:+NoSuchOption"), ChildProcess.class.getName());
    await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
    assertThatThrownBy(process::checkAlive)
        .hasMessageContaining("NoSuchOption")
        .hasMessageNotContaining("first cause");
  }
}
