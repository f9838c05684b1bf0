package io.headwater.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.CopyOperations.ReplicaMap;
import io.headwater.cluster.operations.CopyOperations.ReplicaNode;
import io.headwater.cluster.operations.CopyOperations.SiteList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sends the requests of a backup or a restore to the nodes of one site. Thread-safe. */
final class SiteConnection {
  private interface EntryRequest<T> {
    T sendTo(AdminClient client) throws IOException;
  }

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** How long requests are forwarded after a direct one has failed. */
  private static final Duration FORWARDING_PERIOD = Duration.ofSeconds(60);

  /** Below the delay of a retry, which therefore sees a newer map. */
  private static final Duration MAX_REPLICA_MAP_AGE = Duration.ofMillis(400);

  /** Leaves most of the entry node's admin connections to others. */
  private static final int MAX_ENTRY_REQUESTS = 16;

  private final boolean failoverEnabled;
  private final Transfer transfer;
  private final Semaphore entryPermits = new Semaphore(MAX_ENTRY_REQUESTS, true);
  private final Map<String, AdminClient> clients = new ConcurrentHashMap<>();
  private final Map<String, Long> failureTimesNanos = new ConcurrentHashMap<>();

  private volatile AdminClient entryClient;
  private @Nullable ReplicaMap replicaMap;
  private long replicaMapNanos;

  /** The result of {@link #fetchSiteIdentity} at the entry node. Null disables failover. */
  private @Nullable String siteIdentity;

  /** {@code entryClient} is a client of the node that {@code --admin} names. */
  SiteConnection(AdminClient entryClient, Transfer transfer) {
    this(entryClient, transfer, /* failoverEnabled= */ false);
  }

  /**
   * With {@code failoverEnabled}, another node of the site replaces an entry node that does not
   * answer, and receives the unanswered request.
   */
  SiteConnection(AdminClient entryClient, Transfer transfer, boolean failoverEnabled) {
    this.failoverEnabled = failoverEnabled;
    this.entryClient = entryClient;
    this.transfer = transfer;
  }

  synchronized ReplicaMap getReplicaMap() throws IOException {
    if (failoverEnabled && replicaMap == null) {
      siteIdentity = fetchSiteIdentity(entryClient);
    }
    if (replicaMap == null || System.nanoTime() - replicaMapNanos > MAX_REPLICA_MAP_AGE.toNanos()) {
      JsonNode reply =
          callWithFailover(
              client -> client.postJson("/v1/backup/replicas", Map.of(), REQUEST_TIMEOUT));
      replicaMap = Json.MAPPER.treeToValue(reply, ReplicaMap.class);
      replicaMapNanos = System.nanoTime();
    }
    return replicaMap;
  }

  /**
   * Returns the site's name and its epoch, whose random identifier differs between deployments.
   * Returns null if the node of {@code client} does not answer or has no epoch.
   */
  private @Nullable String fetchSiteIdentity(AdminClient client) throws InterruptedIOException {
    try {
      JsonNode status = client.getStatus();
      return status.path("epoch").asInt() == 0
          ? null
          : status.path("site").asText() + " " + status.path("epoch_id").asText();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      return null;
    }
  }

  private <T> T callWithFailover(EntryRequest<T> request) throws IOException {
    Set<String> triedAddresses = new HashSet<>();
    while (true) {
      AdminClient client = entryClient;
      try {
        return request.sendTo(client);
      } catch (AdminClient.RejectedException | InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        if (!failoverEnabled || !replaceEntryNode(client, triedAddresses)) {
          throw e;
        }
        transfer.reportRetry(e);
      }
    }
  }

  /**
   * Returns whether the entry node now differs from that of {@code failedClient}. A request tries
   * each address at most once, which bounds its repetitions.
   */
  private synchronized boolean replaceEntryNode(
      AdminClient failedClient, Set<String> triedAddresses) throws IOException {
    if (!entryClient.equals(failedClient)) {
      return true;
    }
    ReplicaMap knownMap = replicaMap;
    if (knownMap == null || siteIdentity == null) {
      return false;
    }
    List<String> addresses =
        knownMap.partitions().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparing(node -> !node.reachable()))
            .map(ReplicaNode::adminAddress)
            .distinct()
            .toList();
    for (String address : addresses) {
      if (!triedAddresses.add(address)) {
        continue;
      }
      AdminClient candidate = clients.computeIfAbsent(address, failedClient::withAddress);
      // Behind a tunnel, the address may belong to a node of another deployment.
      if (siteIdentity.equals(fetchSiteIdentity(candidate))) {
        entryClient = candidate;
        return true;
      }
    }
    return false;
  }

  SiteList listSites() throws IOException, InterruptedException {
    return callEntryNode("/v1/backup/sites", Map.of(), SiteList.class);
  }

  <T> T callEntryNode(String path, Object request, Class<T> resultType)
      throws IOException, InterruptedException {
    return Json.decodeValue(sendRequest("", path, Json.encodeValue(request)), resultType);
  }

  /**
   * Sends a request to {@code adminAddress}, and returns the response's body. If the address is
   * empty or the request fails, as behind a tunnel, the entry node forwards it, which is slower.
   */
  byte[] sendRequest(String adminAddress, String path, byte[] body)
      throws IOException, InterruptedException {
    if (adminAddress.isEmpty() || hasFailedRecently(adminAddress)) {
      return sendToEntryNode(path, body);
    }
    try {
      return clients
          .computeIfAbsent(adminAddress, entryClient::withAddress)
          .postBytes(path, body, REQUEST_TIMEOUT);
    } catch (AdminClient.RejectedException rejection) {
      // Here the address may belong to another site's node. Otherwise the first reply has the
      // cause.
      try {
        byte[] response = sendToEntryNode(path, body);
        failureTimesNanos.put(adminAddress, System.nanoTime());
        return response;
      } catch (AdminClient.RejectedException _) {
        throw rejection;
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      failureTimesNanos.put(adminAddress, System.nanoTime());
      transfer.reportRetry(e);
      return sendToEntryNode(path, body);
    }
  }

  private byte[] sendToEntryNode(String path, byte[] body)
      throws IOException, InterruptedException {
    entryPermits.acquire();
    try {
      return callWithFailover(client -> client.postBytes(path, body, REQUEST_TIMEOUT));
    } finally {
      entryPermits.release();
    }
  }

  private boolean hasFailedRecently(String adminAddress) {
    Long failureNanos = failureTimesNanos.get(adminAddress);
    return failureNanos != null && System.nanoTime() - failureNanos < FORWARDING_PERIOD.toNanos();
  }
}
