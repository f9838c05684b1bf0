package io.headwater.simulation;

import io.headwater.cluster.model.SiteMarker;
import io.headwater.replication.state.ServedIncarnations;
import java.util.List;

/** A {@link SiteMarker} that lasts as long as its owner keeps it. */
public final class SimulatedSiteMarker implements SiteMarker {
  private final ServedIncarnations served;
  private boolean present;
  private List<String> remoteSites = List.of();

  public SimulatedSiteMarker() {
    this(new ServedIncarnations(() -> {}));
  }

  public SimulatedSiteMarker(ServedIncarnations served) {
    this.served = served;
  }

  @Override
  public ServedIncarnations getServedIncarnations() {
    return served;
  }

  @Override
  public List<String> getRemoteSites() {
    return remoteSites;
  }

  @Override
  public void setRemoteSites(List<String> siteNames) {
    remoteSites = siteNames;
  }

  @Override
  public boolean isPresent() {
    return present;
  }

  @Override
  public void createMarker() {
    present = true;
  }

  @Override
  public String getLocation() {
    return "the simulated marker";
  }
}
