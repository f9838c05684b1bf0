package io.headwater.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final Path FILE = Path.of("/etc/headwater/node.toml");
  private static final String TEXT =
      """
      [node]
      name = "a-2"
      data_directory = "data"
      memory = "1.5GiB"
      [cluster]
      site = "a"
      partition_count = 24
      [[cluster.nodes]]
      name = "a-1"
      client_address = "127.0.0.1:7000"
      admin_address = "127.0.0.1:7001"
      peer_address = "127.0.0.1:7002"
      link_address = "127.0.0.1:7003"
      [[cluster.nodes]]
      name = "a-2"
      client_address = "127.0.0.1:7010"
      admin_address = "[::1]:7011"
      peer_address = "127.0.0.1:7012"
      link_address = "127.0.0.1:7013"
      [replication]
      initial_source = "b"
      queue_max_bytes = "16KiB"
      fullsync_interval = "1s"
      [[replication.sites]]
      name = "b"
      link_addresses = ["127.0.0.1:7603"]
      """;

  @Test
  void parsesUnitsAndAppliesDefaults() {
    NodeConfig config = NodeConfig.parse(TEXT, FILE);

    assertThat(config.getNodeId()).isEqualTo(1);
    assertThat(config.node().dataDirectory()).isEqualTo(Path.of("/etc/headwater/data"));
    assertThat(config.node().memoryBytes()).isEqualTo(1536L << 20);
    assertThat(config.node().listenAddresses().admin()).isEqualTo(new Address("::1", 7011));
    assertThat(config.cluster().replicationFactor()).isEqualTo(2);
    assertThat(config.replication().queueMaxBytes()).isEqualTo(16384);
    assertThat(config.replication().fullsyncInterval()).isEqualTo(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4GiB | cores = 3                  | 10
          4GiB | cores = 2                  | 0
          3GiB | cores = 16                 | 0
          4GiB | cores = 3; warm_up = "0s"  | 0
          1GiB | cores = 1; warm_up = "2s"  | 2
          """)
  void warmsUpOnlyLargeNodesByDefault(String memory, String settings, int expectedSeconds) {
    String text =
        TEXT.replace("\"1.5GiB\"", "\"%s\"\n%s".formatted(memory, settings.replace("; ", "\n")));

    assertThat(NodeConfig.parse(text, FILE).node().warmUp()).hasSeconds(expectedSeconds);
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() {
    assertThat(NodeConfig.parse("\uFEFF" + TEXT.replace("\n", "\r\n"), FILE))
        .isEqualTo(NodeConfig.parse(TEXT, FILE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          queue_max_bytes      | queue_max_byte          | unknown key replication.queue_max_byte;
          [replication]        | [replicaton]            | unknown key replicaton.initial_source;
          peer_address         | peer_adress             | unknown key cluster.nodes[0].peer_adress;
          "16KiB"              | 16384                   | queue_max_bytes = 16384; expected a size
          "16KiB"              | "99999999999TiB"        | queue_max_bytes = "99999999999TiB"
          "16KiB"              | 16KiB                   | queue_max_bytes = 16KiB
          "1s"                 | "1"                     | fullsync_interval = "1"; expected a duration
          fullsync_interval    | failover                | failover = "1s"; expected one of [manual, automatic]
          fullsync_interval    | failover_timeout        | failover_timeout = "1s"; expected a duration
          partition_count = 24 | partition_count = 0     | partition_count = 0; expected an integer
          partition_count = 24 | replication_factor = 3  | expected an integer from 1 to 2
          site = "a"           | ''                      | cluster.site is missing
          initial_source = "b" | initial_source = "c"    | expected one of [a, b]
          initial_source = "b" | ''                      | replication.initial_source is missing
          127.0.0.1:7013       | 127.0.0.1:7003          | nodes[1].link_address = "127.0.0.1:7003"
          127.0.0.1:7603       | 127.0.0.1:76030         | replication.sites[0].link_addresses
          127.0.0.1:7010       | 0.0.0.0:7010            | headwater init
          "data"               | "~/data"                | does not begin with ~
          """)
  void errorNamesFileAndKey(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> NodeConfig.parse(TEXT.replace(original, replacement), FILE))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(FILE.toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void parsesClientLimits() {
    String text =
        TEXT
            + "[clients]\nmax_connections = 7\nmax_request_bytes = \"1MiB\"\nstall_timeout = \"5s\"\n";

    assertThat(NodeConfig.parse(text, FILE).clients())
        .extracting(
            ClientLimits::maxConnections, ClientLimits::maxRequestBytes, ClientLimits::stallTimeout)
        .containsExactly(7, 1 << 20, Duration.ofSeconds(5));
    assertThatThrownBy(() -> NodeConfig.parse(text.replace("1MiB", "65MiB"), FILE))
        .hasMessageContaining("clients.max_request_bytes = \"65MiB\"; expected at most 64MiB");
  }

  @Test
  void requiresAllSecurityFilesOrNone() {
    assertThatThrownBy(
            () -> NodeConfig.parse(TEXT + "[security]\nusers_file = \"users.toml\"\n", FILE))
        .hasMessageContaining("security.authority_file is missing");
  }

  @Test
  void rejectsUtf16(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), TEXT, StandardCharsets.UTF_16);

    assertThatThrownBy(() -> NodeConfig.load(file)).hasMessageContaining("expected UTF-8");
  }
}
