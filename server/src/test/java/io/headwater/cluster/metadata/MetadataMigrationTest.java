package io.headwater.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.TestDocuments;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MetadataMigrationTest {
  /** The number 3, and the level 7 that an earlier release has drawn. */
  private static final long EPOCH = (3L << 40) + (7L << 32) + 5;

  @Test
  void sourceKeepsItsEpochSinksAndPauses() {
    SiteMetadata document = migrateDocument("a", EPOCH);

    assertThat(document.toDirective().sourceSinceEpoch()).isEqualTo(EPOCH);
    assertThat(document.epochs().isRevocable()).isFalse();
    assertThat(document.membership().listMembers()).containsExactly("a", "b");
    assertThat(document.membership().isCommitted()).isTrue();
    assertThat(document.membership().findSite("b").incarnation())
        .isEqualTo(SiteMember.UNKNOWN_INCARNATION);
    assertThat(document.listRemoteSites()).containsExactly("b");
    assertThat(document.getSinkSettings("b").paused()).isTrue();
    assertThat(Json.decodeValue(Json.encodeValue(document), SiteMetadata.class))
        .isEqualTo(document);
  }

  @Test
  void sinkIsAVoterWhoseMembersYieldToThoseOfItsSource() {
    SiteMetadata sink = migrateDocument("b", EPOCH);

    assertThat(sink.epochs().isSource()).isFalse();
    assertThat(sink.voterState().voter()).isTrue();
    assertThat(sink.membership().revision())
        .isLessThan(migrateDocument("a", EPOCH).membership().revision());
  }

  @Test
  void nextEpochTakesTheNextNumber() {
    long floor = migrateDocument("b", EPOCH).epochs().getSuccessorFloor();

    assertThat(Epochs.getNumber(Epochs.createSuccessor(floor, new SplittableRandom(1))))
        .isEqualTo(4);
    assertThat(Epochs.getNumber(Epochs.createMinoritySuccessor(floor, new SplittableRandom(1))))
        .isEqualTo(4);
  }

  @Test
  void promotionThatNoSiteHasFollowedIsRevocable() {
    assertThat(migrateDocument("a", Epochs.getHighestEpoch(2)).epochs().isRevocable()).isTrue();
  }

  @Test
  void sinkIsReconciledOnlyInAFirstEpochWithUnchangedMembers() {
    long firstEpoch = Epochs.getHighestEpoch(1);

    assertThat(getReconciledEpoch(firstEpoch, /* removesSiteC= */ false)).isEqualTo(firstEpoch);
    assertThat(getReconciledEpoch(firstEpoch, /* removesSiteC= */ true)).isEqualTo(Epochs.NONE);
    assertThat(getReconciledEpoch(EPOCH, /* removesSiteC= */ false)).isEqualTo(Epochs.NONE);
  }

  private static long getReconciledEpoch(long epoch, boolean removesSiteC) {
    return migrateDocument("a", epoch, epoch, removesSiteC)
        .membership()
        .findSite("b")
        .reconciledEpoch();
  }

  private static SiteMetadata migrateDocument(String sourceSite, long baseEpoch) {
    return migrateDocument(sourceSite, EPOCH, baseEpoch, /* removesSiteC= */ true);
  }

  /** Returns the document of the site "a" in version 2, whose source is {@code sourceSite}. */
  private static SiteMetadata migrateDocument(
      String sourceSite, long epoch, long baseEpoch, boolean removesSiteC) {
    String layout =
        new String(
            Json.encodeValue(TestDocuments.createEmpty("a", List.of("a"), 2).layout()), UTF_8);
    String json =
        """
        {"revision": 9, "site_id": 77, "layout": %s, "epoch": %d, "source_site": "%s",
         "own_claim": {"epoch": %2$d, "source_site": "a", "base_epoch": %d, "forced": false},
         "sites": [
           {"name": "b", "version": 0, "removed": false, "link_addresses": [], "former_addresses": [],
            "overrides_config": false},
           {"name": "c", "version": %d, "removed": %b, "link_addresses": [],
            "former_addresses": [], "overrides_config": false}],
         "remote_sites": [{"name": "b", "paused": true, "reset_id": 0},
                          {"name": "c", "paused": false, "reset_id": 0}]}
        """
            .formatted(
                layout, epoch, sourceSite, baseEpoch, removesSiteC ? 16777216 : 0, removesSiteC);
    return MetadataMigration.migrateDocument(
        Json.decodeValue(json.getBytes(UTF_8), MetadataMigration.Document.class), "a");
  }
}
