package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens three sites that release 0.3.0 left in the middle of an operation. All held round 0. site-a
 * then wrote round 1: it changed the keys {@code single:N} and {@code {pair:N}}, deleted {@code
 * deleted:N} and created {@code created:N}. Each value starts with its round, and both keys of a
 * pair were written in one transaction.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class InterruptedFixtureTest {
  private static final Path DIRECTORY = Path.of("src/test/interrupted-fixtures");
  private static final String SITE_B = "site-b";
  private static final String SITE_C = "site-c";
  private static final List<String> SITES = List.of(SOURCE, SITE_B, SITE_C);

  /** What site-b wrote, as the source, while it awaited the offer of site-c. */
  private static final List<String> CONFLICTING_KEYS = List.of("single:0", "single:1", "created:0");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private Fixture fixture;
  private final Set<String> allKeys = new TreeSet<>();

  /** By site, the last value that it has served of each key that exists there. */
  private final Map<String, Map<String, String>> shownData = new TreeMap<>();

  /** site-b was promoted without round 1, which site-c has shown. */
  @ParameterizedTest
  @ValueSource(strings = {"offer", "awaited-offer"})
  void sinkOfAnUnfinishedAdoptionRefusesItsLeadUntilItIsApplied(String name) throws IOException {
    openFixture(name);
    Map<String, String> leadData = fixture.readShownData(SITE_C);
    Map<String, String> sourceData = readPromotedSite();

    assertThat(checkReads(SITE_B)).isEmpty();
    List<String> differingKeys =
        allKeys.stream()
            .filter(key -> !Objects.equals(leadData.get(key), sourceData.get(key)))
            .toList();
    assertThat(differingKeys).isNotEmpty();

    awaitRejoin();

    List<String> lostKeys = differingKeys.stream().filter(key -> !key.equals("promoted")).toList();
    assertThat(listLostKeys(SITE_C)).containsAll(lostKeys);
    assertThat(listLostKeys(SOURCE)).containsAll(lostKeys);
    assertThat(checkReads(SITE_C)).containsExactlyInAnyOrderElementsOf(lostKeys);

    List<String> listedKeys = listLostKeys(SITE_C);
    CommandResult refusal = deployment.runAdmin(SITE_C, "lost-writes", "apply", "--yes");
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.output()).contains("Applied: 0.", "lost under a release before 0.4.0");
    assertThat(deployment.runAdmin(SITE_C, "lost-writes", "apply", "--epoch=1").errors())
        .contains("applying them can undo a FLUSHALL");
    assertThat(listLostKeys(SITE_C)).isEqualTo(listedKeys);

    deployment.runAdmin(SITE_C, "lost-writes", "apply", "--yes", "--epoch=1");
    checkReads(SITE_C);
    Map<String, String> expected = new TreeMap<>(leadData);
    if (name.equals("awaited-offer")) {
      assertThat(listLostKeys(SITE_C)).containsExactlyInAnyOrderElementsOf(CONFLICTING_KEYS);
      deployment.runAdmin(SITE_C, "lost-writes", "discard", "--yes").assertSuccess();
      Stream.concat(CONFLICTING_KEYS.stream(), Stream.of("promoted"))
          .forEach(key -> expected.compute(key, (_, _) -> sourceData.get(key)));
    }
    assertThat(listLostKeys(SITE_C)).isEmpty();
    assertConvergence(SITE_B, expected);
  }

  /**
   * Here round 1 is one transaction of the keys {@code {large}:N}, of which site-b had written a
   * part.
   */
  @Test
  void halfAdoptedSlotIsListedAndCompletedByTheLostWritesOfTheSink() throws IOException {
    openFixture("large-slot");
    Map<String, String> leadData = fixture.readShownData(SITE_C);
    Map<String, String> sourceData = readPromotedSite();
    List<String> missingKeys =
        leadData.keySet().stream()
            .filter(key -> !leadData.get(key).equals(sourceData.get(key)))
            .toList();
    assertThat(missingKeys).isNotEmpty().hasSizeLessThan(leadData.size());
    JsonNode list = deployment.runAdmin(SITE_B, "lost-writes", "list", "--json").parseJson();
    assertThat(list.required("conflicts").findValuesAsText("key")).containsAll(missingKeys);

    awaitRejoin();

    assertThat(checkReads(SITE_C)).containsExactlyInAnyOrderElementsOf(missingKeys);
    deployment.runAdmin(SITE_C, "lost-writes", "apply", "--yes", "--overwrite").assertSuccess();
    assertThat(checkReads(SITE_C)).isEmpty();
    assertConvergence(SITE_B, leadData);
  }

  /** The restored site-a had adopted from site-b, and awaited site-c, which alone has round 1. */
  @Test
  void interruptedRestoreServesNothingUntilItHasCopiedTheLeadOfASink() throws IOException {
    openFixture("restore");
    Path backupDirectory = deployment.getScratchDirectory().resolve("backup");
    fixture.extractDirectory("backup", backupDirectory);
    assertThat(deployment.getClient(SOURCE).sendCommand("GET", "single:0").join().error())
        .startsWith("LOADING");
    deployment.runLocal("link", "heal");
    awaitCondition()
        .during(Duration.ofSeconds(5))
        .until(() -> checkReads(SITE_B).isEmpty() && checkReads(SITE_C).isEmpty());

    deployment
        .runAdmin(SOURCE, "restore", backupDirectory.toString(), "--as=source", "--yes")
        .assertSuccess();

    assertLosslessConvergence(SOURCE, fixture.readShownData(SITE_C));
  }

  /** site-c had repaired some keys of round 1 in place, and had staged others. */
  @ParameterizedTest
  @ValueSource(strings = {SOURCE, SITE_B, SITE_C})
  void interruptedRepairFinishesFromAnySource(String source) throws IOException {
    openFixture("repair");
    for (String site : SITES) {
      assertThat(checkReads(site)).isEmpty();
    }

    if (!source.equals(SOURCE)) {
      deployment.runOnSite("kill", SOURCE);
    }
    deployment.runLocal("link", "heal");
    if (!source.equals(SOURCE)) {
      awaitCondition()
          .untilAsserted(() -> deployment.runAdmin(source, "promote", "--yes").assertSuccess());
      deployment.runOnSite("start", SOURCE);
    }

    assertLosslessConvergence(source, fixture.readShownData(SOURCE));
  }

  private Map<String, String> readPromotedSite() throws IOException {
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SITE_B).required("accepting_writes").asBoolean());
    return deployment.getClient(SITE_B).readAllData();
  }

  private void awaitRejoin() {
    deployment.runLocal("link", "heal");
    awaitCondition()
        .until(
            () -> {
              checkReads(SITE_C);
              return isStreaming(SITE_C) && isStreaming(SOURCE);
            });
  }

  /** Starts the sites with site-a cut off. */
  private void openFixture(String name) throws IOException {
    Fixture.startSites(deployment, SITES.size());
    fixture = deployment.registerResource(new Fixture(DIRECTORY.resolve("0.3.0-" + name + ".zip")));
    fixture.installDataDirectories(deployment);
    for (String site : SITES) {
      shownData.put(site, new TreeMap<>(fixture.readShownData(site)));
      allKeys.addAll(shownData.get(site).keySet());
    }
    allKeys.addAll(ExpectedData.createKeys("deleted", 50));
    // It reports a failure if a site serves nothing, and leaves the nodes running.
    deployment.tryLocal("up", "--cut");
    deployment.assertNodesRunning();
  }

  /**
   * Fails if {@code site} goes back or splits a pair, and returns the keys that it refuses as
   * diverged.
   */
  private List<String> checkReads(String site) throws IOException {
    SiteClient client = deployment.getClient(site);
    Map<String, String> shown = shownData.get(site);
    List<String> keys = List.copyOf(allKeys);
    List<Reply> replies =
        SiteClient.sendPipelined(
            keys,
            key ->
                client.sendCommand(
                    "MGET", key, key.startsWith("{pair") ? key.replaceFirst(".$", "a") : key));
    List<String> divergedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      Reply reply = replies.get(index);
      if (!reply.isSuccess()) {
        assertThat(reply.error()).as("%s at %s", key, site).startsWith("DIVERGED");
        divergedKeys.add(key);
        continue;
      }
      String value = SiteClient.decodeValue(reply.getList().getFirst());
      assertThat(SiteClient.decodeValue(reply.getList().getLast()))
          .as("the partner of %s at %s", key, site)
          .isEqualTo(value);
      assertThat(getRound(key, value))
          .as("the round of %s at %s", key, site)
          .isGreaterThanOrEqualTo(getRound(key, shown.get(key)));
      shown.compute(key, (_, _) -> value);
    }
    return divergedKeys;
  }

  private static int getRound(String key, String value) {
    if (value == null) {
      return key.startsWith("deleted:") ? 1 : -1;
    }
    return Integer.parseInt(value.substring(0, value.indexOf(':')));
  }

  private void assertLosslessConvergence(String source, Map<String, String> expected)
      throws IOException {
    awaitCondition()
        .until(
            () -> {
              assertThat(checkReads(SITE_B)).isEmpty();
              assertThat(checkReads(SITE_C)).isEmpty();
              return shownData.get(SITE_B).equals(expected)
                  && shownData.get(SITE_C).equals(expected);
            });
    assertConvergence(source, expected);
    for (String site : SITES) {
      assertThat(listLostKeys(site)).as(site).isEmpty();
    }
  }

  private void assertConvergence(String source, Map<String, String> expected) throws IOException {
    for (String site : SITES) {
      awaitCondition().until(() -> site.equals(source) || isStreaming(site));
      awaitCondition()
          .untilAsserted(
              () -> assertThat(deployment.getClient(site).readAllData()).isEqualTo(expected));
    }
    deployment.runAdmin(source, "verify").assertSuccess();
    for (String site : SITES) {
      JsonNode rebuild =
          deployment.runAdmin(site, "tree", "rebuild", "--wait", "--json").parseJson();
      assertThat(rebuild.required("damaged_replica_count").asInt()).isZero();
    }
  }

  private boolean isStreaming(String sink) throws IOException {
    return deployment.getSiteStatus(sink).path("state").asText().equals("streaming");
  }

  private List<String> listLostKeys(String site) throws IOException {
    return deployment
        .runAdmin(site, "lost-writes", "list", "--json")
        .parseJson()
        .findValuesAsText("key");
  }
}
