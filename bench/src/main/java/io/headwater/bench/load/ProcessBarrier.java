package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A barrier of all generator processes, stored as one hash at the source. */
public final class ProcessBarrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final SiteAddresses source;
  private final String key;
  private final int processCount;

  public ProcessBarrier(SiteAddresses source, String key, int processCount) {
    this.source = source;
    this.key = key;
    this.processCount = processCount;
  }

  /** Waits until all processes have called this method, and returns the time of the last call. */
  public Instant awaitProcesses(int processIndex, Duration timeout)
      throws IOException, InterruptedException {
    Instant arrival = Instant.now();
    String arrivalMillis = Long.toString(arrival.toEpochMilli());
    try (var client = new ClusterClient(source.clientAddresses(), source.clientOptions())) {
      while (true) {
        Reply reply =
            client.sendToLeader("HSET", key, Integer.toString(processIndex), arrivalMillis).join();
        if (reply.isSuccess()) {
          reply = client.sendToLeader("HVALS", key).join();
        }
        List<?> arrivals = reply.isSuccess() ? reply.getList() : List.of();
        if (arrivals.size() >= processCount) {
          return Instant.ofEpochMilli(
              arrivals.stream()
                  .mapToLong(value -> Long.parseLong(new String((byte[]) value, US_ASCII)))
                  .max()
                  .orElseThrow());
        }
        if (Instant.now().isAfter(arrival.plus(timeout))) {
          throw new IOException(
              reply.isSuccess()
                  ? "only %d of %d generator processes reached the barrier %s within %d s"
                      .formatted(arrivals.size(), processCount, key, timeout.toSeconds())
                  : "the barrier " + key + " is unavailable: " + reply.error());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Creates the hash, so that {@link #awaitDeletion} blocks. */
  public void createKey() throws IOException {
    executeCommand("HSET", key, "0", "0");
  }

  /** Deletes the hash. No process may still be in {@link #awaitProcesses}. */
  public void deleteKey() throws IOException {
    executeCommand("DEL", key);
  }

  /** Waits until the hash is absent. */
  public void awaitDeletion(Duration timeout) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    try (var client = new ClusterClient(source.clientAddresses(), source.clientOptions())) {
      while (true) {
        Reply reply = client.sendToLeader("HVALS", key).join();
        if (reply.isSuccess() && reply.getList().isEmpty()) {
          return;
        }
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "process 0 did not release the barrier %s within %d s"
                  .formatted(key, timeout.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void executeCommand(String... arguments) throws IOException {
    try (var client = new ClusterClient(source.clientAddresses(), source.clientOptions())) {
      Reply reply = client.sendToLeader(arguments).join();
      if (!reply.isSuccess()) {
        throw new IOException(arguments[0] + " " + key + " failed: " + reply.error());
      }
    }
  }
}
