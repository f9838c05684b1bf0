package io.headwater.config;

/** The four ports of a node: Redis clients, the admin API, its own site and other sites. */
public record Addresses(Address client, Address admin, Address peer, Address link) {}
