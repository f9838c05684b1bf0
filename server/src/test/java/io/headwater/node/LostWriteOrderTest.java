package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.config.Address;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.storage.PartitionStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost write takes effect once, after the writes that preceded it and before no newer one. */
class LostWriteOrderTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void sinksOlderValueDoesNotReplaceAnAppliedWriteThatChangedNoByte() {
    sites.writeKeys("a", "role=player");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "role=admin");
    sites.writeKeys("a", "{t}1=1", "{t}2=1");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.writeKeys("a", "role=player");
    sites.writeKeys("a", "{t}1", "{t}2");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(3, 0, 0, 0));
    sites.healLinks("b");

    assertThat(sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, false)))
        .isEqualTo(new ApplyResult(0, 3, 0, 0));
    sites.discardWrites("c", DEFAULT);
    assertThat(sites.readKeys("c", "role")).containsExactly("player");
    assertThat(sites.readKeys("c", "{t}1", "{t}2")).containsExactly(ABSENT, ABSENT);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "30, false", "30, true"})
  void repeatsAWriteThatTwoSitesListOnce(String laterValue, boolean overwrite) {
    sites.cutSites("b");
    sites.writeKeys("a", "coins=100");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    sites.runForSeconds(5);
    sites.writeKeys("b", "coins=" + laterValue);

    assertThat(
            sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, overwrite)))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("c", "coins")).containsExactly(laterValue);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "ab"})
  void repeatsAWriteThatTwoSitesListOnceAcrossChangesOfSource(String laterSources) {
    sites.cutSites("b");
    sites.writeKeys("a", "coins=100");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    sites.writeKeys("b", "coins=30");
    laterSources.chars().mapToObj(Character::toString).forEach(this::switchSource);

    assertThat(sites.deployment.awaitResult(sites.getLostWrites("c").applyWrites(DEFAULT, true)))
        .isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("c", "coins")).containsExactly("30");
  }

  @Test
  void repeatsWritesThatTwoSitesListOnceAtASourceThatHasNotAppliedThem() {
    List<String> keys = IntStream.range(0, 1200).mapToObj(index -> "coins" + index).toList();
    TakeoverScript fourSites = applyBeforeSwitchoverToSiteD(keys);

    assertThat(overwriteAtSiteC(fourSites)).isEqualTo(new ApplyResult(keys.size(), 0, 0, 0));
    assertThat(keys)
        .allSatisfy(key -> assertThat(fourSites.readKeys("c", key)).containsExactly("30"));
  }

  /** A sink lists all transactions of a slot as one group. */
  @Test
  void refusesToOverwriteAGroupOfWhichAPartHasBeenRepeated() {
    sites.cutSites("b");
    sites.writeKeys("a", "{t}coins=100", "{t}items=1");
    sites.writeKeys("a", "{t}name=lost", "{t}level=lost");
    sites.promoteIsolatedSite("b");
    sites.writeKeys("b", "{t}name=new");
    sites.healLinks("b");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(2, 2, 0, 0));
    sites.writeKeys("b", "{t}coins=30");
    sites.runForSeconds(10);

    assertThat(overwriteAtSiteC(sites)).isEqualTo(new ApplyResult(0, 0, 4, 0));
    assertThat(sites.readKeys("b", "{t}coins", "{t}name")).containsExactly("30", "new");
  }

  @Test
  void repeatsAWriteOnceThatASiteListsAfterItWasAddedAgain() {
    sites.cutSites("b");
    sites.writeKeys("a", "coins=100");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");
    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    sites.runForSeconds(5);
    sites.writeKeys("b", "coins=30");
    sites.deployment.network.healAll();
    Address address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").getMembership().addSink("c", List.of(address)));
    sites.waitUntilStreaming("b");

    assertThat(mayRepeatWrites(sites, "c")).isTrue();
    assertThat(overwriteAtSiteC(sites)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("b", "coins")).containsExactly("30");
  }

  @Test
  void overwriteAwaitsTheEarlierSourceOrTheSiteThatHasAppliedTheWrite() {
    TakeoverScript fourSites = applyBeforeSwitchoverToSiteD(List.of("coins"));
    fourSites.cutSites("a", "b");

    assertThatThrownBy(() -> overwriteAtSiteC(fourSites))
        .hasMessageContainingAll("b does not answer", "sink remove b");
    fourSites.healLinksExcept("b");

    assertThat(overwriteAtSiteC(fourSites)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(fourSites.readKeys("c", "coins")).containsExactly("30");
  }

  @Test
  void overwriteAwaitsTheEarlierSourceIfTheSiteThatHasAppliedTheWriteIsRemoved() {
    TakeoverScript fourSites = applyBeforeSwitchoverToSiteD(List.of("coins"));
    fourSites.removeSink("d", "a");
    fourSites.cutSites("b");

    assertThatThrownBy(() -> overwriteAtSiteC(fourSites)).hasMessageContaining("b does not answer");
    assertThat(fourSites.readKeys("d", "coins")).containsExactly("30");
  }

  @Test
  void overwriteAwaitsTheEarlierSourceIfTheSiteThatHasAppliedTheWriteIsEmptied() {
    TakeoverScript fourSites = applyBeforeSwitchoverToSiteD(List.of("coins"));
    fourSites.deployment.wipeNode("a-1");
    fourSites.runForSeconds(30);
    fourSites.cutSites("b");

    assertThatThrownBy(() -> overwriteAtSiteC(fourSites)).hasMessageContaining("b does not answer");
    assertThat(fourSites.readKeys("d", "coins")).containsExactly("30");
  }

  @Test
  void overwriteRepeatsNoWriteIfBothSitesWithItsRowAreRemoved() {
    TakeoverScript fourSites = applyBeforeSwitchoverToSiteD(List.of("coins"));
    fourSites.removeSink("d", "a");
    fourSites.removeSink("d", "b");
    fourSites.runForSeconds(5);
    assertThat(mayRepeatWrites(fourSites, "c")).isTrue();

    var _ = overwriteAtSiteC(fourSites);

    List<String> values = fourSites.readKeys("d", "coins");
    assertStillFails(791, "100", () -> assertThat(values).containsExactly("30"));
  }

  @Test
  void previewWarnsOfARepetitionOnlyAfterAnotherChangeOfSource() {
    sites.cutSites("a");
    sites.writeKeys("a", "coins=100");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 0));
    sites.healLinks("b");
    assertThat(mayRepeatWrites(sites, "a")).isFalse();

    switchSource("c");

    assertThat(mayRepeatWrites(sites, "a")).isTrue();
  }

  private static boolean mayRepeatWrites(TakeoverScript script, String site) {
    return script
        .deployment
        .awaitResult(script.getLostWrites(site).previewOverwrite(DEFAULT))
        .mayRepeatWrites();
  }

  /**
   * Sites a and c list {@code keys}. Site a applies them at site b, where a client changes them.
   */
  private static TakeoverScript applyBeforeSwitchoverToSiteD(List<String> keys) {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1);
    var fourSites = new TakeoverScript(deployment);
    fourSites.cutSites("b", "d");
    keys.forEach(key -> fourSites.writeKeys("a", key + "=100"));
    fourSites.promoteIsolatedSite("b");
    fourSites.healLinks("b");
    assertThat(fourSites.applyWrites(DEFAULT, false).appliedCount()).isEqualTo(keys.size());
    keys.forEach(key -> fourSites.writeKeys("b", key + "=30"));
    deployment.awaitResult(deployment.getOperations("d-1").promoteSite(false, 0));
    fourSites.waitUntilStreaming("d");
    return fourSites;
  }

  private static ApplyResult overwriteAtSiteC(TakeoverScript script) {
    return script.deployment.awaitResult(script.getLostWrites("c").applyWrites(DEFAULT, true));
  }

  @Test
  void repeatsAWriteAgainWhoseRepetitionWasLost() {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1);
    var fourSites = new TakeoverScript(deployment);
    fourSites.cutSites("b", "d");
    fourSites.writeKeys("a", "coins=100");
    fourSites.promoteIsolatedSite("b");
    fourSites.healLinks("b");
    fourSites.cutSites("c", "d");
    assertThat(fourSites.applyWrites(DEFAULT, false).appliedCount()).isOne();
    deployment.awaitResult(deployment.getOperations("d-1").forcePromotion(false, 0));
    deployment.network.healAll();
    fourSites.waitUntilStreaming("d");
    fourSites.discardWrites("a", DEFAULT);
    deployment.awaitResult(deployment.getOperations("a-1").promoteSite(false, 0));
    fourSites.waitUntilStreaming("a");

    deployment.awaitResult(fourSites.getLostWrites("c").applyWrites(DEFAULT, true));

    assertThat(fourSites.readKeys("c", "coins")).containsExactly("100");
  }

  @Test
  void keepsARemovalThatAnEarlierSourceAcknowledged() {
    sites.runTransaction("a", "SADD admins ann");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.runTransaction("a", "SADD admins eve");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    sites.runTransaction("b", "SREM admins eve");
    switchSource("c");

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.runTransaction("c", "SISMEMBER admins eve")).isEqualTo(":0");
  }

  @Test
  void keepsARemovalThatWasAcknowledgedBesideARival() {
    sites.runTransaction("a", "SADD admins ann");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").forcePromotion(false, 0));
    sites.runTransaction("b", "SADD admins eve");
    sites.runTransaction("a", "SREM admins eve");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 0));
    sites.deployment.network.healAll();
    sites.waitUntilStreaming("c");

    assertThat(sites.deployment.awaitResult(sites.getLostWrites("b").applyWrites(DEFAULT, false)))
        .isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.runTransaction("c", "SISMEMBER admins eve")).isEqualTo(":0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRepeatAGroupThatAnEarlierSourceMayHaveApplied(boolean earlierSourceRemoved) {
    sites.cutSites("a");
    sites.writeKeys("a", "coins=100");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    PartitionStore store = sites.getReplica("b").getStore();
    var _ = sites.getLostWrites("a").applyWrites(DEFAULT, true);
    sites.deployment.simulator.runUntil(() -> store.getKeyCount() == 1, CoreDeployment.TIMEOUT);
    sites.restartSite("a");
    sites.runForSeconds(20);
    sites.writeKeys("b", "coins=30");
    switchSource("c");

    if (earlierSourceRemoved) {
      sites.removeSink("c", "b");
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(0, 0, 1, 0));
      }
    } else {
      assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    }
    assertThat(sites.readKeys("c", "coins")).containsExactly("30");
  }

  @Test
  void listsTheLostDeleteOfAKeyThatTheSourceLacks() {
    sites.cutSites("a");
    sites.writeKeys("a", "token=1");
    sites.writeKeys("a", "token");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");

    assertThat(sites.listGroups("a", LOST)).containsExactly("token");
  }

  private void switchSource(String site) {
    sites.deployment.awaitResult(sites.deployment.getOperations(site + "-1").promoteSite(false, 0));
    sites.waitUntilStreaming(site);
  }
}
