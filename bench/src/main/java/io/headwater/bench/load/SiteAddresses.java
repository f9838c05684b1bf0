package io.headwater.bench.load;

import io.headwater.client.ClientOptions;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A site's name and the client addresses of some or all of its nodes, with the options that reach
 * them.
 */
public record SiteAddresses(
    String name, List<InetSocketAddress> clientAddresses, ClientOptions clientOptions) {}
