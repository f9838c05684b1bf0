package io.headwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Shows one key's version at several sites.")
final class KeyCommand extends AdminCommand {
  private static final String ROW_FORMAT = "%-14s %-7s %-8s %-24s %-9s %9s  %-24s %s%n";

  @Parameters(paramLabel = "KEY", description = "The key.")
  String key;

  @Option(names = "--base64", description = "KEY is Base64, for a key that is not UTF-8 text.")
  boolean base64;

  @Option(
      names = "--also",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "An admin address of each further site.")
  List<String> otherAddresses = new ArrayList<>();

  /** The exit code is 1 if a site does not answer. */
  @Override
  public Integer call() {
    ObjectNode options = createOptions().put("key_base64", decodeKey());
    ArrayNode sites = createOptions().arrayNode();
    for (String address :
        Stream.concat(Stream.of(adminAddress), otherAddresses.stream()).toList()) {
      adminAddress = address;
      try {
        sites.add(runOperation("/v1/key", options));
      } catch (IOException e) {
        sites.addObject().put("site", address).put("error", e.getMessage());
      }
    }
    boolean answered = sites.findValues("error").isEmpty();
    boolean equal =
        answered
            && sites
                    .valueStream()
                    .map(
                        site ->
                            site.path("checksum").asText()
                                + (site.has("checksum") ? site.path("version").asText() : ""))
                    .distinct()
                    .count()
                == 1;
    printResult(
        createOptions().put("equal", equal).set("sites", sites), KeyCommand::formatVersions);
    return answered ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private byte[] decodeKey() {
    try {
      return base64 ? Base64.getDecoder().decode(key) : key.getBytes(UTF_8);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "KEY is not Base64: " + e.getMessage(), e);
    }
  }

  private static String formatVersions(JsonNode result) {
    var text =
        new StringBuilder(
            String.format(
                ROW_FORMAT,
                "SITE",
                "ROLE",
                "STATE",
                "VERSION",
                "CHECKSUM",
                "BYTES",
                "COMPLETE POSITION",
                "EXPIRES"));
    for (JsonNode site : result.path("sites")) {
      String name = site.path("site").asText();
      text.append(
          site.has("error")
              ? "%-14s %s%n".formatted(name, site.path("error").asText())
              : String.format(
                  ROW_FORMAT,
                  name,
                  site.path("source").asBoolean() ? "source" : "sink",
                  site.path("state").asText(),
                  site.path("version").asText("-"),
                  site.path("checksum").asText("-"),
                  site.path("record_bytes").asText(),
                  site.path("complete_position").asText(),
                  site.path("expires_at").asText("-")));
    }
    return text.toString();
  }
}
