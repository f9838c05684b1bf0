package io.headwater.cluster.sites;

import io.headwater.replication.takeover.PartitionAnswer;
import java.util.Map;

/** A site's answer to a probe or a promise. {@code partitions} omits those without a leader. */
public record SiteAnswer(SiteReport report, Map<Integer, PartitionAnswer> partitions) {}
