package io.headwater.simulation;

import io.headwater.cluster.model.SiteMarker;

/** A {@link SiteMarker} that lasts as long as its owner keeps it. */
public final class SimulatedSiteMarker implements SiteMarker {
  private boolean present;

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
