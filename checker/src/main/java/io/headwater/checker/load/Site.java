package io.headwater.checker.load;

import io.headwater.client.AdminClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.Credentials;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Access to a site's nodes. Addresses have the form "host:port". */
public record Site(
    String name,
    List<String> clientAddresses,
    ClientOptions clientOptions,
    List<AdminClient> adminClients) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  /** The clients use TLS unless {@code credentials} is null. */
  public static List<AdminClient> createAdminClients(
      List<String> addresses, @Nullable Credentials credentials) {
    return addresses.stream()
        .map(address -> new AdminClient(address, STATUS_TIMEOUT, credentials))
        .toList();
  }
}
