package io.headwater.cli.backup;

import io.headwater.client.AdminClient;
import io.headwater.cluster.operations.CopyOperations.ReplicaNode;
import io.headwater.cluster.operations.CopyOperations.SiteList;
import io.headwater.cluster.operations.DataOperations.BeginRequest;
import io.headwater.cluster.operations.DataOperations.FinishRequest;
import io.headwater.cluster.operations.DataOperations.InstallRequest;
import io.headwater.cluster.operations.DataOperations.RestorePlan;
import io.headwater.cluster.operations.DataOperations.StepReport;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.replication.backup.RestoreStep;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Loads one backup into an empty site. */
public final class BackupLoader {
  private final SiteConnection site;
  private final Transfer transfer;
  private final BackupDirectory directory;
  private final ReplicaCopier copier;
  private final Manifest manifest;

  public BackupLoader(
      AdminClient client, Transfer transfer, BackupDirectory directory, Manifest manifest) {
    this.transfer = transfer;
    this.directory = directory;
    this.manifest = manifest;
    site = new SiteConnection(client, transfer);
    copier = new ReplicaCopier(site, transfer, directory);
  }

  /**
   * Checks every file before it changes the site's state, and loads all partitions before it
   * finishes any. After a failure it may be repeated.
   */
  public ReplicaCopier.Totals loadBackup(boolean asSource, List<String> ignoredSites)
      throws IOException, InterruptedException {
    if (asSource) {
      requireKnownSites(ignoredSites);
    }
    var verifier = new BackupVerifier(transfer, directory);
    // The sign keeps an interrupted restore from being resumed in the other role.
    long restoreId = asSource ? manifest.backupId() : -manifest.backupId();
    var request = new BeginRequest(restoreId, manifest.partitions().size(), asSource);
    if (manifest.hasChunkFiles()) {
      verifier.verifyChecksums(manifest);
      loadSite(
          request,
          partition ->
              new ChunkLoader(site, transfer, restoreId, partition)
                  .loadFile(directory.listFiles(manifest, partition).getFirst()));
      return new ReplicaCopier.Totals(manifest.getTotalBytes(), manifest.getTotalBytes());
    }
    verifier.verifyLengths(manifest);
    RestorePlan plan = site.callEntryNode("/v1/restore/check", request, RestorePlan.class);
    try {
      transfer.runCopyPhase("copying", plan.partitions(), this::copyFiles);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "; repeating this command resumes the copy", e);
    }
    loadSite(
        request, partition -> transfer.runWithRetries(_ -> installFiles(restoreId, partition)));
    return copier.getTotals();
  }

  /**
   * A promotion asks only sites that it knows. The backup has no addresses to add them with,
   * because a restore into another deployment must not dial the sites of this one.
   */
  private void requireKnownSites(List<String> ignoredSites)
      throws IOException, InterruptedException {
    SiteList sites = site.listSites();
    Set<String> unknownSites = new TreeSet<>(sites.unlisted());
    unknownSites.addAll(Objects.requireNonNullElse(manifest.sites(), List.of()));
    sites.current().forEach(unknownSites::remove);
    sites.removed().forEach(unknownSites::remove);
    ignoredSites.forEach(unknownSites::remove);
    if (!unknownSites.isEmpty()) {
      throw new IOException(
          "the sites %s, which dial this site or which the backup or a marker directory lists, are unknown here and may hold newer data; add each with `sink add` or in [[replication.sites]], or pass --ignore-site for one that is lost or belongs to another deployment"
              .formatted(unknownSites));
    }
  }

  private void loadSite(BeginRequest request, Transfer.Task<Integer> loader)
      throws IOException, InterruptedException {
    RestorePlan plan = site.callEntryNode("/v1/restore/begin", request, RestorePlan.class);
    try {
      transfer.runPhase("loading", plan.partitions(), loader);
      transfer.runPhase(
          "finishing",
          plan.partitions(),
          partition -> {
            BackupDescriptor descriptor = manifest.partitions().get(partition).descriptor();
            var finish = new RestoreStep.Finish(request.restoreId(), descriptor);
            transfer.runWithRetries(
                _ ->
                    site.callEntryNode(
                        "/v1/restore/finish",
                        new FinishRequest(partition, finish),
                        StepReport.class));
          });
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; the restore is unfinished, and repeating this command completes it",
          e);
    }
  }

  /**
   * Returns whether a majority has the files. A replica that is unreachable gets a snapshot from
   * its leader when it returns.
   */
  private boolean copyFiles(int partition) throws IOException, InterruptedException {
    List<ReplicaNode> replicas = site.getReplicaMap().partitions().get(partition);
    Set<ReplicaNode> completeReplicas = ConcurrentHashMap.newKeySet();
    // Each replica has its own retries, so the failure of one node cancels no other node's copy.
    Transfer.runInParallel(
        replicas,
        replicas.size(),
        node ->
            transfer.runWithRetries(
                _ -> {
                  if (isReachableReplica(node.nodeId(), partition)) {
                    copier.copyToReplica(node, partition, manifest);
                    completeReplicas.add(node);
                  }
                }));
    return 2 * completeReplicas.size() > replicas.size();
  }

  private boolean isReachableReplica(int nodeId, int partition) throws IOException {
    return site.getReplicaMap().partitions().get(partition).stream()
        .anyMatch(node -> node.nodeId() == nodeId && node.reachable());
  }

  private void installFiles(long restoreId, int partition)
      throws IOException, InterruptedException {
    // Replicas may have returned or moved since the first copy.
    if (!copyFiles(partition)) {
      throw new RetryableException(
          "no majority of the replicas of partition %d is reachable".formatted(partition));
    }
    var install = new RestoreStep.Install(restoreId, manifest.backupId());
    site.callEntryNode(
        "/v1/restore/install", new InstallRequest(partition, install), StepReport.class);
  }
}
