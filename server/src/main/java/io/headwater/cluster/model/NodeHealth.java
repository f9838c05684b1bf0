package io.headwater.cluster.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How fast a node is, compared with its peers.
 *
 * @param leaderWeight the share of a healthy node's load that it should lead, from 0 to 1
 * @param slowResource why {@code leaderWeight} is below 1, or null
 * @param delays the mean delay of each resource in the last 10 s, in seconds unless the resource
 *     says otherwise
 */
public record NodeHealth(
    double leaderWeight, @Nullable Resource slowResource, Map<Resource, Double> delays) {
  public static final NodeHealth UNMEASURED = new NodeHealth(1, null, Map.of());

  public boolean isDegraded() {
    return leaderWeight < 1;
  }

  public double getDelay(Resource resource) {
    return delays.getOrDefault(resource, 0.0);
  }
}
