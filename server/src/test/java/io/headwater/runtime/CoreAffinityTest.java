package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class CoreAffinityTest {
  @Test
  void confinesOnlyTheCallingThread() throws Exception {
    List<Integer> cpus = CoreAffinity.listProcessCpus();
    var status =
        new FutureTask<>(
            () -> {
              CoreAffinity.confineThread(CoreAffinity.CURRENT_THREAD, List.of(cpus.getLast()));
              return Files.readAllLines(Path.of("/proc/thread-self/status"));
            });
    Thread.ofPlatform().start(status);

    assertThat(status.get()).contains("Cpus_allowed_list:\t" + cpus.getLast());
    assertThat(CoreAffinity.listProcessCpus()).isEqualTo(cpus);
  }
}
