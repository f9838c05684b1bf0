package io.headwater.bench;

import io.headwater.bench.load.LoadGenerator;
import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.client.Credentials;
import io.headwater.runtime.CpuAssignment;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sites under test, and the faults that a run injects into them. Thread-safe. */
interface Sites extends AutoCloseable {
  /** The cap of the link during the preload and the final comparison. */
  double UNCAPPED_MBPS = 100_000;

  /** Returns the source, then the sinks. */
  List<SiteAddresses> getAddresses();

  /** Returns the admin addresses of the source's nodes; empty if this process does not use them. */
  List<String> getSourceAdminAddresses();

  /** Returns the credentials for those addresses, or null if they use no TLS. */
  default @Nullable Credentials getAdminCredentials() {
    return null;
  }

  default SourceAdmin createSourceAdmin() {
    return new SourceAdmin(getSourceAdminAddresses(), getAdminCredentials());
  }

  /** Returns the number of keys at each site. */
  default Map<String, Long> countKeys() throws IOException {
    Map<String, Long> keyCounts = new LinkedHashMap<>();
    for (SiteAddresses site : getAddresses()) {
      keyCounts.put(site.name(), LoadGenerator.countSiteKeys(site));
    }
    return keyCounts;
  }

  /** Keeps the nodes' last periodic readings, which are of the preload, out of later samples. */
  default void discardReadings() {}

  /** Ends the observation of the nodes, and with it any limit of their page cache. */
  default void stopMonitoring() {}

  /** Returns the CPUs that the sites leave to the generator, or null if they are not pinned. */
  default @Nullable CpuAssignment getGeneratorCpus() {
    return null;
  }

  /** Cuts the source off from all sinks, or ends that cut. */
  void setLinkCut(boolean cut) throws IOException, InterruptedException;

  /** Applies or lifts the cap of the link, where the run controls it. */
  void setLinkCapped(boolean capped) throws IOException, InterruptedException;

  /** Returns the names of the nodes of a site that {@link #restartNodes} accepts. */
  List<String> listNodeNames(int siteIndex) throws IOException;

  /**
   * Stops the nodes with SIGTERM or SIGKILL, starts them again, and returns once they are ready.
   */
  void restartNodes(List<String> names, boolean graceful) throws IOException, InterruptedException;

  /** Reads the counters of the link and the nodes. Only one thread calls this method. */
  ResourceSample sampleResources(double timeSeconds, double generatorCpuSeconds)
      throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
