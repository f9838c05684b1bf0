package io.headwater.simulation;

import io.headwater.cluster.model.SiteMarker;
import io.headwater.replication.state.ServedIncarnations;

/** A {@link SiteMarker} that lasts as long as its owner keeps it. */
public final class SimulatedSiteMarker implements SiteMarker {
  private final ServedIncarnations served;
  private boolean present;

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
