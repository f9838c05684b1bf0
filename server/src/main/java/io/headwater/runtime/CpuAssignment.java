package io.headwater.runtime;

import java.util.List;
import java.util.stream.Stream;

/**
 * The CPUs on which the threads of a process run, by the operating system's numbers.
 *
 * @param requestCpus each event loop that serves requests is pinned to one of these
 * @param workerCpus shared by the threads that run for long
 */
public record CpuAssignment(List<Integer> requestCpus, List<Integer> workerCpus) {
  public CpuAssignment {
    requestCpus = List.copyOf(requestCpus);
    workerCpus = List.copyOf(workerCpus);
  }

  public List<Integer> listAllCpus() {
    return Stream.concat(requestCpus.stream(), workerCpus.stream()).distinct().toList();
  }
}
