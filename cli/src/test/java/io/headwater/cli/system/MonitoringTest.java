package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The files under deploy/ against a node's metrics. */
class MonitoringTest {
  private static final Path DEPLOY_DIRECTORY = Path.of("..", "deploy");
  private static final Pattern METRIC_NAME = Pattern.compile("\\bheadwater_\\w+");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void alertRulesAndGrafanaDashboardNameOnlyExportedMetrics() throws IOException {
    deployment.start(2, 1);
    List<String> exportedNames =
        new AdminClient(getAdminAddress(SOURCE))
            .getText("/metrics")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split("[{ ]", 2)[0])
            .toList();

    for (String file : List.of("prometheus-alerts.yml", "grafana-dashboard.json")) {
      String text = Files.readString(DEPLOY_DIRECTORY.resolve(file));
      assertThat(METRIC_NAME.matcher(text).results().map(MatchResult::group))
          .as(file)
          .isNotEmpty()
          .isSubsetOf(exportedNames);
    }
  }

  private String getAdminAddress(String site) throws IOException {
    return deployment.getLocalDeployment().getAdminAddresses(site).getFirst();
  }
}
