package io.headwater.local.emulator;

/**
 * One proxy on loopback: nodes of {@code fromSite} connect to {@code listenPort} to reach the node
 * of {@code toSite} that listens on {@code targetPort}.
 */
public record Route(int fromSite, int toSite, int listenPort, int targetPort) {}
