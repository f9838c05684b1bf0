package io.headwater.cli.init;

import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a node runs.
 *
 * @param basePort the first of its client, admin, peer and link ports
 * @param zone empty if there is none
 */
record Host(String name, int basePort, String zone) {
  private static final int DEFAULT_BASE_PORT = 7000;
  private static final int PORT_COUNT = 4;
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9][A-Za-z0-9.-]{0,252}))(?::([0-9]{1,5}))?(?:@(.+))?");

  /** Parses {@code HOST[:PORT][@ZONE]}, or throws {@link IllegalArgumentException}. */
  static Host parseHost(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      String name = matcher.group(matcher.group(1) != null ? 1 : 2);
      int port = matcher.group(3) == null ? DEFAULT_BASE_PORT : Integer.parseInt(matcher.group(3));
      byte[] ipAddress = NetUtil.createByteArrayFromIpAddressString(name);
      boolean reachable =
          ipAddress == null ? matcher.group(1) == null : new BigInteger(ipAddress).signum() != 0;
      if (reachable && port >= 1 && port + PORT_COUNT <= 65536) {
        return new Host(name, port, matcher.group(4) == null ? "" : matcher.group(4));
      }
    }
    throw new IllegalArgumentException(
        "host '%s' must have the form HOST[:PORT][@ZONE], with the name or IP address that clients use and a port from 1 to %d"
            .formatted(text, 65536 - PORT_COUNT));
  }

  Addresses computeAddresses() {
    return new Addresses(
        new Address(name, basePort),
        new Address(name, basePort + 1),
        new Address(name, basePort + 2),
        new Address(name, basePort + 3));
  }

  boolean overlapsPorts(Host other) {
    return name.equalsIgnoreCase(other.name) && Math.abs(basePort - other.basePort) < PORT_COUNT;
  }
}
