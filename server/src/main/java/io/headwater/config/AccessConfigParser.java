package io.headwater.config;

import io.headwater.security.SecurityFiles;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the {@code [security]} and {@code [clients]} tables. */
final class AccessConfigParser {
  /** The unit in which a connection's memory counts toward the total. */
  private static final long MIN_BUFFER_BYTES = 64 << 10;

  private static final long MIN_TOTAL_MEMORY_BYTES = 1 << 20;
  private static final int MIN_ARGUMENT_COUNT = 16;
  private static final int MAX_COUNT = 1 << 20;
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(100);

  /** Half of it must exceed the delay of a healthy stream. */
  private static final Duration MIN_FORWARD_TIMEOUT = Duration.ofSeconds(1);

  private AccessConfigParser() {}

  static ConfigTable getSecurityTable(ConfigTable root) {
    return root.getTable(
        "security", "authority_file", "certificate_file", "key_file", "users_file");
  }

  /** Returns null if {@code table} names no file. If it names one, all four are required. */
  static @Nullable SecurityFiles parseSecurity(ConfigTable table) {
    if (Stream.of("authority_file", "certificate_file", "key_file", "users_file")
        .noneMatch(table::hasKey)) {
      return null;
    }
    String expected = "the path of a file, as 'headwater init' writes it";
    return new SecurityFiles(
        table.getPath("authority_file", expected),
        table.getPath("certificate_file", expected),
        table.getPath("key_file", expected),
        table.getPath("users_file", expected));
  }

  static ClientLimits parseClientLimits(ConfigTable root) {
    ConfigTable table =
        root.getTable(
            "clients",
            "max_connections",
            "max_request_bytes",
            "max_argument_count",
            "max_pending_requests",
            "connection_memory",
            "total_memory",
            "hold_timeout",
            "stall_timeout",
            "forward_writes",
            "forward_timeout");
    ClientLimits defaults = ClientLimits.createDefault();
    long maxRequestBytes =
        table.getSize("max_request_bytes", defaults.maxRequestBytes(), MIN_BUFFER_BYTES);
    if (maxRequestBytes > defaults.maxRequestBytes()) {
      throw table.createError(
          "max_request_bytes", "at most " + Units.formatSize(defaults.maxRequestBytes()));
    }
    return new ClientLimits(
        table.getInteger("max_connections", defaults.maxConnections(), 1, MAX_COUNT),
        (int) maxRequestBytes,
        table.getInteger(
            "max_argument_count", defaults.maxArgumentCount(), MIN_ARGUMENT_COUNT, MAX_COUNT),
        table.getInteger("max_pending_requests", defaults.maxPendingRequests(), 1, MAX_COUNT),
        table.getSize("connection_memory", defaults.connectionMemoryBytes(), MIN_BUFFER_BYTES),
        table.getSize("total_memory", defaults.totalMemoryBytes(), MIN_TOTAL_MEMORY_BYTES),
        table.getDuration("hold_timeout", defaults.holdTimeout(), MIN_TIMEOUT),
        table.getDuration("stall_timeout", defaults.stallTimeout(), MIN_TIMEOUT),
        table.getBoolean("forward_writes", defaults.forwardWrites()),
        table.getDuration("forward_timeout", defaults.forwardTimeout(), MIN_FORWARD_TIMEOUT));
  }
}
