package io.headwater.local;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import io.headwater.local.emulator.LinkConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The content of {@code deployment.json}: this record as JSON, with names in snake_case.
 *
 * @param configOverrides configuration keys and values for all nodes or, as {@code NODE:KEY}, for
 *     one
 */
record DeploymentSettings(
    int formatVersion,
    DeploymentLayout layout,
    LinkConditions link,
    Map<String, String> configOverrides) {
  static final int FORMAT_VERSION = 2;

  static Path getFile(Path directory) {
    return directory.resolve("deployment.json");
  }

  static DeploymentSettings load(Path directory) throws IOException {
    Path file = getFile(directory);
    if (!Files.exists(file)) {
      throw new IOException(
          "there is no deployment in " + directory + "; create one with 'local up'");
    }
    try {
      JsonNode tree = Json.MAPPER.readTree(file.toFile());
      JsonNode version = tree.path("format_version");
      if (version.asInt() != FORMAT_VERSION) {
        throw new IOException(
            "%s has format_version=%s; expected %d".formatted(file, version, FORMAT_VERSION));
      }
      // Files of release 0.3.0 lack these fields.
      var _ = tree.withArray("/link/path_cuts");
      tree.withObject("/layout").putIfAbsent("zone_count", IntNode.valueOf(0));
      return Json.MAPPER.treeToValue(tree, DeploymentSettings.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is invalid: " + e.getOriginalMessage(), e);
    }
  }

  void save(Path directory) throws IOException {
    StateFiles.replaceFile(getFile(directory), Json.formatJson(this));
  }

  DeploymentSettings withLayout(DeploymentLayout newLayout) {
    return new DeploymentSettings(formatVersion, newLayout, link, configOverrides);
  }

  DeploymentSettings withLink(LinkConditions newLink) {
    return new DeploymentSettings(formatVersion, layout, newLink, configOverrides);
  }
}
