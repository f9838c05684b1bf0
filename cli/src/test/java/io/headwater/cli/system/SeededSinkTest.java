package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A sink that holds only a backup does not decide which site is the source. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class SeededSinkTest {
  private static final String SINK = "site-b";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private ExpectedData data;

  @BeforeEach
  void startSites() throws IOException {
    deployment.start(2, 1, "--set=cluster.partition_count=4");
    data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 100), 10);
    deployment.assertConvergence(data);
  }

  @Test
  void backupOfAnUnfollowedPromotionDoesNotDemoteTheSource() throws IOException {
    deployment.runLocal("link", "cut", "--reset");
    deployment.runAdmin(SINK, "promote", "--yes", "--force").assertSuccess();
    deployment.runAdmin(SINK, "backup", getBackupDirectory()).assertSuccess();
    seedSink();

    deployment.runAdmin(SOURCE, "sink", "resume", SINK).assertSuccess();

    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(deployment.getSinkStatus(SINK).toString())
                    .contains("seeded from a backup"));
    data.writeKeys(createKeys("later", 100), 10);
    deployment.runAdmin(SOURCE, "sink", "reset", SINK, "--yes").assertSuccess();
    deployment.assertConvergence(data);
  }

  @Test
  void promotionIsRefusedUntilTheFirstFullsync() throws IOException {
    deployment.runAdmin(SOURCE, "backup", getBackupDirectory()).assertSuccess();
    seedSink();
    deployment.runOnSite("kill", SOURCE);

    CommandResult promotion = deployment.runAdmin(SINK, "promote", "--yes");

    assertThat(promotion.exitCode()).isNotZero();
    assertThat(promotion.errors())
        .contains("is a learner", "seeded", "--force")
        .doesNotContain("empty this site");
    assertThat(deployment.getSiteStatus(SINK).required("role").asText()).isEqualTo("sink");
  }

  /** Empties the sink and restores the backup there, and leaves it paused with its link up. */
  private void seedSink() throws IOException {
    deployment.runAdmin(SOURCE, "sink", "pause", SINK).assertSuccess();
    deployment.runOnSite("kill", SINK);
    for (LocalNode node : deployment.getLocalDeployment().getNodes(SINK)) {
      Files.move(node.getDataDirectory(), node.directory().resolve("lost-data"));
    }
    deployment.runLocal("link", "heal");
    deployment.runOnSite("start", SINK);
    awaitCondition()
        .until(() -> deployment.getSiteStatus(SINK).required("unavailable_partitions").isEmpty());
    deployment.runAdmin(SINK, "restore", "--as=sink", getBackupDirectory()).assertSuccess();
  }

  private String getBackupDirectory() {
    return deployment.getScratchDirectory().resolve("backup").toString();
  }
}
