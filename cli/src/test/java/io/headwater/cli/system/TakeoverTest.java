package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.api.extension.RegisterExtension;

class TakeoverTest {
  private static final String TARGET = "site-b";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void lostWriteOfTheLargestSizeIsListed() throws IOException {
    deployment.start(2, 1, "--set=node.memory=2GiB", "--set=cluster.partition_count=1");
    deployment.runLocal("link", "cut", "--reset");
    assertThat(
            deployment
                .getClient(SOURCE)
                .sendCommand("SET", "large", "x".repeat(16 << 20))
                .join()
                .error())
        .isEmpty();
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();

    deployment.runLocal("link", "heal");

    CommandResult result =
        awaitCondition()
            .until(
                () -> deployment.runAdmin(SOURCE, "lost-writes", "list", "--json"),
                listed ->
                    listed.exitCode() == 0
                        ? listed.output().contains("large")
                        : !listed.errors().contains("has not finished rejoining"));
    assertThat(result.errors()).isEmpty();
    assertThat(result.output().length()).isGreaterThan((16 << 20) * 4 / 3);
  }

  @Test
  void promotedSinkHasEveryWriteBeforeTheWindowAndAcceptsWrites(TestReporter reporter)
      throws IOException {
    deployment.start(3, 1);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    Map<Instant, List<String>> batches = new HashMap<>();
    // Writes continue until the sink's own report covers some of them, and until the loss.
    awaitCondition()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              Instant completeThrough =
                  Instant.parse(
                      deployment.getSiteStatus(TARGET).required("complete_through").asText());
              List<String> keys = createKeys("batch" + batches.size(), 20);
              data.writeKeys(keys, 200);
              batches.put(Instant.now(), keys);
              return batches.keySet().stream().filter(completeThrough::isAfter).count() >= 20;
            });
    Instant lossTime = Instant.now();
    deployment.runOnSite("kill", SOURCE);

    Instant commandTime = Instant.now();
    JsonNode window =
        deployment
            .runAdmin(TARGET, "promote", "--yes", "--json")
            .parseJson()
            .required("loss_window");
    var newData = new ExpectedData(deployment.getClient(TARGET));
    List<String> newKeys = createKeys("new", 100);
    newData.writeKeys(newKeys, 200);
    Instant windowStart = Instant.parse(window.required("start").asText());
    reporter.publishEntry(
        Map.of(
            "window start before the loss",
            Duration.between(windowStart, lossTime).toString(),
            "writes accepted after the command",
            Duration.between(commandTime, Instant.now()).toString()));

    Map<String, String> promotedData = deployment.getClient(TARGET).readAllData();
    List<String> promisedKeys =
        batches.entrySet().stream()
            .filter(batch -> batch.getKey().isBefore(windowStart))
            .flatMap(batch -> batch.getValue().stream())
            .toList();
    assertThat(promisedKeys).isNotEmpty();
    data.assertMatches(
        Stream.concat(
            promisedKeys.stream(),
            promotedData.keySet().stream().filter(key -> !newKeys.contains(key))),
        promotedData);
    newData.assertMatches(newKeys.stream(), promotedData);
    assertThat(window.required("source_fenced").asBoolean()).isFalse();
    awaitCondition()
        .until(
            () ->
                deployment
                    .getClient("site-c")
                    .readAllData()
                    .equals(deployment.getClient(TARGET).readAllData()));
  }

  @Test
  void formerSourceExportsItsLostWritesAndTakesItsRoleBack() throws IOException {
    deployment.start(2, 1);
    SiteClient former = deployment.getClient(SOURCE);
    SiteClient promoted = deployment.getClient(TARGET);
    setValues(former, "old", "updated", "deleted", "conflicting");
    awaitData(TARGET, Map.of("updated", "old", "deleted", "old", "conflicting", "old"));

    deployment.runLocal("link", "cut", "--reset");
    deployment.runAdmin(TARGET, "promote", "--yes").assertSuccess();
    setValues(promoted, "new", "conflicting");
    setValues(former, "lost", "updated", "created", "conflicting");
    assertThat(former.sendCommand("DEL", "deleted").join().getLong()).isOne();
    Instant lastLostWrite = Instant.now();
    deployment.runLocal("link", "heal");

    awaitStreaming(SOURCE, TARGET);
    awaitData(SOURCE, Map.of("updated", "old", "deleted", "old", "conflicting", "new"));
    assertThat(former.sendCommand("SET", "updated", "refused").join().error())
        .startsWith("READONLY");
    JsonNode window =
        deployment
            .runAdmin(TARGET, "promote", "--yes", "--json")
            .parseJson()
            .required("loss_window");
    assertThat(window.required("source_fenced").asBoolean()).isTrue();
    assertThat(Instant.parse(window.required("end").asText())).isAfter(lastLostWrite);
    assertThat(listLostKeys())
        .containsExactlyInAnyOrder("updated", "created", "deleted", "conflicting");

    assertThat(deployment.runAdmin(SOURCE, "lost-writes", "apply", "--yes").exitCode()).isOne();
    assertThat(promoted.readAllData())
        .isEqualTo(Map.of("updated", "lost", "created", "lost", "conflicting", "new"));
    assertThat(listLostKeys()).containsExactly("conflicting");
    deployment.runAdmin(SOURCE, "lost-writes", "apply", "--yes", "--overwrite").assertSuccess();
    assertThat(listLostKeys()).isEmpty();

    switchSource(/* source= */ TARGET, /* target= */ SOURCE);
    setValues(former, "back", "created");
    awaitData(TARGET, Map.of("updated", "lost", "created", "back", "conflicting", "lost"));
  }

  @Test
  void switchoverThereAndBackUnderLoadLosesNothing() throws IOException {
    deployment.start(2, 3, "--set=cluster.partition_count=6");
    Map<String, ExpectedData> dataBySite = new HashMap<>();
    Map<String, WriteLoad> loads = new HashMap<>();
    for (String site : List.of(SOURCE, TARGET)) {
      dataBySite.put(site, new ExpectedData(deployment.getClient(site)));
      loads.put(
          site,
          deployment.registerResource(
              new WriteLoad(
                  dataBySite.get(site),
                  createKeys(site, 200_000),
                  200,
                  300,
                  Mix.SETS_AND_DELETES)));
    }
    loads.get(SOURCE).awaitWrites(200);
    assertThat(loads.get(TARGET).getAcknowledgedCount()).isZero();

    switchSource(SOURCE, TARGET);
    loads.get(TARGET).awaitWrites(200);
    switchSource(/* source= */ TARGET, /* target= */ SOURCE);
    loads.get(SOURCE).awaitWrites(200);

    loads.values().forEach(WriteLoad::stop);
    Map<String, String> finalData = deployment.getClient(SOURCE).readAllData();
    dataBySite.forEach(
        (site, data) -> data.assertMatches(createKeys(site, 200_000).stream(), finalData));
    awaitData(TARGET, finalData);
    assertThat(listLostKeys()).isEmpty();
  }

  /** The command changes nothing while the target is not streaming; any other error fails. */
  private void switchSource(String source, String target) {
    awaitCondition()
        .until(
            () -> deployment.runAdmin(source, "switchover", "--to", target, "--yes"),
            result -> !result.errors().contains("to be streaming"))
        .assertSuccess();
  }

  private void awaitStreaming(String sink, String source) {
    awaitCondition()
        .until(
            () -> deployment.getSiteStatus(sink),
            status ->
                status.path("source").asText().equals(source)
                    && status.path("state").asText().equals("streaming"));
  }

  private void awaitData(String site, Map<String, String> expected) {
    awaitCondition().until(() -> deployment.getClient(site).readAllData().equals(expected));
  }

  private List<String> listLostKeys() throws IOException {
    return deployment
        .runAdmin(SOURCE, "lost-writes", "list", "--json")
        .parseJson()
        .required("writes")
        .valueStream()
        .map(write -> write.required("key").asText())
        .toList();
  }

  private static void setValues(SiteClient client, String value, String... keys) {
    for (String key : keys) {
      assertThat(client.sendCommand("SET", key, value).join().getText()).isEqualTo("OK");
    }
  }
}
