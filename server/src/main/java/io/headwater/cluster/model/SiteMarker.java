package io.headwater.cluster.model;

import io.headwater.replication.state.ServedIncarnations;
import java.util.List;

/**
 * Records, outside the data directory, that this node's site has had a member that its
 * configuration does not list. The listed nodes being empty then no longer proves that the site is
 * new. Thread-safe, and never blocks.
 */
public interface SiteMarker {
  boolean isPresent();

  void createMarker();

  /** Returns where an operator finds the marker. */
  String getLocation();

  /** Returns the record of served data that is kept beside the marker. */
  ServedIncarnations getServedIncarnations();

  /** Returns the other sites of the deployment, as of the last time that this site had an epoch. */
  List<String> getRemoteSites();

  void setRemoteSites(List<String> siteNames);
}
