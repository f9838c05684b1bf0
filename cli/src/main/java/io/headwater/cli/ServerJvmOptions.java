package io.headwater.cli;

import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.local.NodeJvmOptions;
import io.headwater.runtime.ProcessLocale;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * Prints the environment variables and the JVM options for the arguments of {@code server}, one per
 * line, for bin/headwater. If the arguments or the configuration are invalid it prints nothing, and
 * {@code server} reports them.
 */
final class ServerJvmOptions {
  @Option(names = "--config")
  private @Nullable Path configFile;

  private ServerJvmOptions() {}

  public static void main(String[] arguments) {
    ProcessLocale.setRootLocale();
    createOptions(arguments).forEach(System.out::println);
  }

  static List<String> createOptions(String... arguments) {
    var parsed = new ServerJvmOptions();
    try {
      new CommandLine(parsed).setUnmatchedArgumentsAllowed(true).parseArgs(arguments);
      if (parsed.configFile == null) {
        return List.of();
      }
      NodeConfig config = NodeConfig.load(parsed.configFile);
      List<String> lines = new ArrayList<>();
      NodeJvmOptions.createEnvironment(config)
          .forEach((name, value) -> lines.add(name + "=" + value));
      lines.addAll(NodeJvmOptions.createOptions(config));
      return lines;
    } catch (ParameterException | ConfigException _) {
      return List.of();
    }
  }
}
