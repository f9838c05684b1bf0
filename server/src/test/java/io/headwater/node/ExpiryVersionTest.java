package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code WATCH} compares versions, so they change whenever Valkey signals a modification. */
class ExpiryVersionTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @ParameterizedTest
  @CsvSource({
    "SET k v EXAT 4000000000, EXPIREAT k 4000000000, true",
    "SET k v EXAT 4000000000, GETEX k EXAT 4000000000, true",
    "SET k v EXAT 4000000000, EXPIREAT k 4000000000 GT, false",
    "SET k v, GETEX k PERSIST, false",
  })
  void equalExpiryTimeIsANewVersion(String initial, String command, boolean expectedChange) {
    sites.runTransaction("a", initial);
    Version version = readVersion();

    sites.runTransaction("a", command);

    assertThat(readVersion().isAfter(version)).isEqualTo(expectedChange);
  }

  private Version readVersion() {
    var version = new AtomicReference<Version>();
    sites.deployment.awaitResult(
        sites.deployment.submitOperation(
            "a-1",
            List.of("k"),
            false,
            keyspace -> version.set(keyspace.getChangeToken(new Key("k".getBytes(UTF_8))))));
    return version.get();
  }
}
