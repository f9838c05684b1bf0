package io.headwater.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sink",
    description = "Controls, at the source, the replication to one sink.",
    subcommands = {
      SinkCommand.Add.class,
      SinkCommand.Remove.class,
      SinkCommand.Pause.class,
      SinkCommand.Resume.class,
      SinkCommand.Reset.class
    })
final class SinkCommand {
  private SinkCommand() {}

  abstract static class SinkChange extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The sink.")
    String sink;

    final int changeSink(ObjectNode options, String outcome) throws IOException {
      return printResult(
          runOperation("/v1/sink/" + spec.name(), options.put("sink", sink)),
          _ -> sink + " " + outcome + ".");
    }
  }

  @Command(name = "add", description = "Adds a site, or changes its link addresses.")
  static final class Add extends SinkChange {
    @Option(
        names = "--link-addresses",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The link addresses of the sink's nodes.")
    List<String> linkAddresses;

    @Option(
        names = "--force",
        description =
            "Make the site follow even if it has a higher epoch; its own writes become lost writes.")
    boolean force;

    @Override
    public Integer call() throws IOException {
      return changeSink(
          createOptions().putPOJO("link_addresses", linkAddresses).put("force", force),
          "is a sink");
    }
  }

  @Command(name = "remove", description = "Removes a site from the deployment. It keeps its data.")
  static final class Remove extends SinkChange {
    @Option(names = "--yes", description = "Accept that the site gets no further writes.")
    boolean confirmed;

    @Option(names = "--force", description = "Do not wait for a majority of the sites.")
    boolean force;

    @Override
    public Integer call() throws IOException {
      return changeSink(createOptions().put("yes", confirmed).put("force", force), "is removed");
    }
  }

  @Command(name = "pause", description = "Stops sending. Writes queue up as during an outage.")
  static final class Pause extends SinkChange {
    @Override
    public Integer call() throws IOException {
      return changeSink(createOptions(), "is paused");
    }
  }

  @Command(name = "resume", description = "Continues after a pause.")
  static final class Resume extends SinkChange {
    @Override
    public Integer call() throws IOException {
      return changeSink(createOptions(), "is resumed");
    }
  }

  @Command(
      name = "reset",
      description = "Overwrites a sink whose history the source refuses, or admits a learner.")
  static final class Reset extends SinkChange {
    @Option(names = "--yes", description = "Accept that the sink's own records are lost.")
    boolean confirmed;

    @Option(
        names = "--force",
        description =
            "Reset a sink that may hold more keys than the source, or beside another learner.")
    boolean force;

    @Override
    public Integer call() throws IOException {
      ObjectNode options =
          createOptions().put("sink", sink).put("yes", confirmed).put("force", force);
      return printResult(
          runOperation("/v1/sink/reset", options),
          report ->
              "%s, which holds %s keys, will be overwritten with the source's %d keys."
                  .formatted(
                      sink,
                      report.path("sink_key_count").asText("an unknown number of"),
                      report.path("source_key_count").asLong()));
    }
  }
}
