package io.headwater.cli.init;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.config.Addresses;
import io.headwater.config.ConfigException;
import io.headwater.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code init} command; docs/operating/deployment.md describes its use. */
@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Generates the configuration, certificates and credentials of a deployment.",
      "On an existing directory it adds sites, nodes and users, and keeps everything else."
    })
public final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "deployment",
      description = "The output directory.")
  private Path directory;

  @Option(
      names = "--site",
      paramLabel = "NAME=HOST[,HOST...]",
      description =
          "A site and one HOST[:PORT][@ZONE] for each node, which uses PORT (7000) to PORT+3."
              + " The first site is the source.")
  private List<String> sites = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A configuration key for all nodes, such as node.memory=48GiB.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--user",
      paramLabel = "NAME=ROLE",
      description = "Adds a user or changes the role: read-only, read-write, monitor or admin.")
  private Map<String, String> rolesByUser = new LinkedHashMap<>();

  @Option(
      names = "--remove-user",
      paramLabel = "NAME",
      description = "Removes a user. With --user for the same name, replaces the password.")
  private List<String> removedUsers = new ArrayList<>();

  @Option(
      names = "--renew-certificates",
      description = "Replaces the key and certificate of every node.")
  private boolean renewCertificates;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    var deployment = new DeploymentDirectory(directory);
    try {
      deployment.getInventory().addSettings(settings);
      sites.forEach(site -> addSite(deployment.getInventory(), site));
      removedUsers.forEach(deployment::removeUser);
      rolesByUser.forEach((name, role) -> deployment.addUser(name, Role.parseRole(role)));
      deployment.validateChanges();
    } catch (IllegalArgumentException | ConfigException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    ObjectNode report = createReport(deployment, deployment.writeFiles(renewCertificates));
    PrintWriter output = spec.commandLine().getOut();
    output.println(json ? report.toString() : formatReport(report));
    output.flush();
    return ExitCode.OK;
  }

  private static void addSite(Inventory inventory, String option) {
    String[] parts = option.split("=", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException(
          "--site '" + option + "' must have the form NAME=HOST[,HOST...]");
    }
    inventory.addHosts(
        parts[0], Arrays.stream(parts[1].split(",", -1)).map(Host::parseHost).toList());
  }

  private static ObjectNode createReport(DeploymentDirectory deployment, List<Path> changedFiles) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("credentials_directory", deployment.getCredentialsDirectory().toString());
    ArrayNode nodes = report.putArray("nodes");
    for (Inventory.Site site : deployment.getInventory().sites()) {
      for (Inventory.Node node : site.nodes()) {
        Addresses addresses = node.host().computeAddresses();
        Path nodeDirectory = deployment.getNodeDirectory(node);
        ArrayNode changedNames =
            nodes
                .addObject()
                .put("name", node.name())
                .put("site", site.name())
                .put("host", node.host().name())
                .put("client_address", addresses.client().toString())
                .put("admin_address", addresses.admin().toString())
                .put("directory", nodeDirectory.toString())
                .putArray("changed_files");
        changedFiles.stream()
            .filter(file -> file.startsWith(nodeDirectory))
            .forEach(file -> changedNames.add(file.getFileName().toString()));
      }
    }
    return report;
  }

  private static String formatReport(ObjectNode report) {
    String changes =
        report
            .path("nodes")
            .valueStream()
            .filter(node -> !node.path("changed_files").isEmpty())
            .map(
                node ->
                    "  %s -> %s (%s)\n"
                        .formatted(
                            node.path("directory").asText(),
                            node.path("host").asText(),
                            node.path("changed_files")
                                .valueStream()
                                .map(JsonNode::asText)
                                .collect(Collectors.joining(", "))))
            .collect(Collectors.joining());
    return (changes.isEmpty()
            ? "No node's files changed.\n"
            : "Copy the changed files to /etc/headwater on each host:\n"
                + changes
                + "A running node reloads certificates and users; node.toml applies at its next start.\n")
        + "Passwords are in %s.\n".formatted(report.path("credentials_directory").asText())
        + "Once the nodes of a new deployment run, create it: headwater create --admin %s --credentials %s/admin.toml"
            .formatted(
                report.path("nodes").path(0).path("admin_address").asText(),
                report.path("credentials_directory").asText());
  }
}
