package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionSchedulerTest {
  private final Deque<Runnable> startedJobs = new ArrayDeque<>();
  private final List<Double> finishedPriorities = new ArrayList<>();
  private CompactionScheduler scheduler = new CompactionScheduler(2, startedJobs::add);

  @Test
  void runsTheJobsOfAllSourcesByPriorityWithinItsLimit() {
    addSource(2.0, 1.5, 0.2);
    addSource(3.0, 0.3, 0.1);

    scheduler.startJobs();
    assertThat(startedJobs).hasSize(2);
    while (!startedJobs.isEmpty()) {
      startedJobs.remove().run();
      assertThat(startedJobs).hasSizeLessThanOrEqualTo(2);
    }

    assertThat(finishedPriorities).containsExactly(3.0, 2.0, 1.5, 0.3, 0.2, 0.1);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 2", "0.5, 2", "0.6, 7", "0.8, 16", "10, 16"})
  void addsThreadsAsTheBacklogGrows(double priority, int expectedJobCount) {
    scheduler = new CompactionScheduler(16, startedJobs::add);
    addSource(Collections.nCopies(20, priority).toArray(Double[]::new));

    scheduler.startJobs();

    assertThat(startedJobs).hasSize(expectedJobCount);
  }

  @Test
  void aJobThatThrowsReleasesItsThread() {
    addSource(2.0, 1.9, 1.8);
    scheduler.startJobs();
    finishedPriorities.add(2.0);

    assertThatIllegalStateException().isThrownBy(startedJobs.remove()::run);

    assertThat(startedJobs).hasSize(2);
  }

  @Test
  void startsNoJobOnceItIsStopped() {
    addSource(2.0, 1.9, 1.8);
    scheduler.startJobs();

    scheduler.stopScheduling();
    startedJobs.remove().run();

    assertThat(startedJobs).hasSize(1);
  }

  /** A job throws if its priority is already in {@link #finishedPriorities}. */
  private void addSource(Double... descendingPriorities) {
    Deque<Double> priorities = new ArrayDeque<>(List.of(descendingPriorities));
    scheduler.addSource(
        new CompactionScheduler.JobSource() {
          @Override
          public double getNextPriority() {
            return priorities.isEmpty() ? NO_JOB : priorities.getFirst();
          }

          @Override
          public Runnable claimNextJob() {
            Double priority = priorities.remove();
            return () -> {
              if (finishedPriorities.contains(priority)) {
                throw new IllegalStateException("priority=" + priority + " ran twice");
              }
              finishedPriorities.add(priority);
            };
          }
        });
  }
}
