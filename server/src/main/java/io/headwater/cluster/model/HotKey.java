package io.headwater.cluster.model;

/**
 * A key with an estimate of its recent load.
 *
 * @param key printable ASCII, with other bytes as {@code \xNN}
 */
public record HotKey(String key, double requestsPerSecond) {}
