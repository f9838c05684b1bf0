package io.headwater.frontend.topology;

import java.util.regex.Pattern;

/**
 * Every behavior that depends on the client's library (journal/decisions/client-topology.md).
 *
 * @param followsShardLeaders whether the client subscribes to a shard channel again at its slot's
 *     new leader, and relies on the former one to end its subscription. Most clients would not
 *     subscribe again.
 * @param omitsUnknownNodes whether the client adds up the replies of the nodes that it is connected
 *     to, and silently omits the others
 */
public record ClientProfile(
    ReplicaListing replicaListing, boolean followsShardLeaders, boolean omitsUnknownNodes) {
  /** Libraries that accept one node as both a primary and a replica. */
  private static final Pattern DUAL_ROLE_LIBRARIES = Pattern.compile("jedis|go-redis|headwater");

  public static final ClientProfile DEFAULT = detectProfile("", "");

  /** The arguments are those of {@code CLIENT SETNAME} and {@code CLIENT SETINFO LIB-NAME}. */
  public static ClientProfile detectProfile(String connectionName, String libraryName) {
    ReplicaListing listing = ReplicaListing.OWNER_ONLY;
    if (DUAL_ROLE_LIBRARIES.matcher(libraryName).lookingAt()) {
      listing = ReplicaListing.ALL_REPLICAS;
    } else if (connectionName.startsWith("ioredis-cluster(")) {
      listing = ReplicaListing.UNIQUE_PER_PARTITION;
    }
    return new ClientProfile(
        listing,
        connectionName.startsWith("ioredis-cluster(ssubscriber)"),
        libraryName.startsWith("Glide"));
  }
}
