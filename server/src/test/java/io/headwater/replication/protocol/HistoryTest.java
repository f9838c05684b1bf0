package io.headwater.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Version;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final History root = History.EMPTY.createBranch(1, Version.ZERO, 0);
  private final History second = root.createBranch(2, new Version(1, 100), 0);

  @Test
  void excludesChangesAfterAFork() {
    assertThat(second.containsVersion(new Version(1, 100))).isTrue();
    assertThat(second.containsVersion(new Version(1, 101))).isFalse();
    assertThat(second.containsVersion(new Version(2, 500))).isTrue();
    assertThat(second.containsVersion(new Version(3, 1))).isFalse();
  }

  @Test
  void simultaneousPromotionsShareTheEarlierFork() {
    History rival = root.createBranch(3, new Version(1, 120), 0);

    assertThat(second.findCommonPrefix(rival)).isEqualTo(new Version(1, 100));
    assertThat(rival.findCommonPrefix(second)).isEqualTo(new Version(1, 100));
    assertThat(root.findCommonPrefix(rival)).isEqualTo(new Version(1, 120));
  }

  @Test
  void promotionBeforeCatchingUpDropsTheUnfinishedEpoch() {
    History third = second.createBranch(3, new Version(1, 90), 0);

    assertThat(third.containsVersion(new Version(2, 101))).isFalse();
    assertThat(third.findCommonPrefix(second)).isEqualTo(new Version(1, 90));
  }

  @Test
  void otherDeploymentSharesNothing() {
    assertThat(second.findCommonPrefix(History.EMPTY.createBranch(7, Version.ZERO, 0)))
        .isEqualTo(Version.ZERO);
  }

  @Test
  void keepsItsRootWhenPromotedDuringAReset() {
    History history = History.EMPTY.createBranch(1, Version.ZERO, 0);

    assertThat(history.createBranch(2, Version.ZERO, 0).getRootEpoch()).isEqualTo(1);
  }
}
