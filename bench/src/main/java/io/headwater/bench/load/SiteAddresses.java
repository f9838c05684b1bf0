package io.headwater.bench.load;

import java.net.InetSocketAddress;
import java.util.List;

/** A site's name and the client addresses of some or all of its nodes. */
public record SiteAddresses(String name, List<InetSocketAddress> clientAddresses) {}
