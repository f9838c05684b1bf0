package io.headwater.checker.load;

import java.util.List;

/** The "host:port" addresses of a site's nodes. */
public record Site(String name, List<String> clientAddresses, List<String> adminAddresses) {}
