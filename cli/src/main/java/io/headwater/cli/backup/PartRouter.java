package io.headwater.cli.backup;

import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends each request for a part of a chunk to the node that serves it. If that fails, as behind a
 * tunnel, the node named by {@code --admin} forwards the request, which is slower. Thread-safe.
 */
final class PartRouter {
  /** How long requests are forwarded after a direct one has failed. */
  private static final Duration FORWARDING_PERIOD = Duration.ofSeconds(60);

  private final AdminClient entryClient;
  private final Transfer transfer;
  private final Map<String, AdminClient> clients = new ConcurrentHashMap<>();
  private final Map<String, Long> failureTimesNanos = new ConcurrentHashMap<>();

  PartRouter(AdminClient entryClient, Transfer transfer) {
    this.entryClient = entryClient;
    this.transfer = transfer;
  }

  /** Returns the response's body. {@code adminAddress} is empty if the node is unknown. */
  byte[] sendRequest(String adminAddress, String path, byte[] body) throws IOException {
    if (!adminAddress.isEmpty() && !hasFailedRecently(adminAddress)) {
      try {
        return clients
            .computeIfAbsent(adminAddress, entryClient::withAddress)
            .postBytes(path, body, Transfer.REQUEST_TIMEOUT);
      } catch (IOException e) {
        failureTimesNanos.put(adminAddress, System.nanoTime());
        transfer.reportRetry(e);
      }
    }
    return entryClient.postBytes(path, body, Transfer.REQUEST_TIMEOUT);
  }

  private boolean hasFailedRecently(String adminAddress) {
    Long failureNanos = failureTimesNanos.get(adminAddress);
    return failureNanos != null && System.nanoTime() - failureNanos < FORWARDING_PERIOD.toNanos();
  }
}
