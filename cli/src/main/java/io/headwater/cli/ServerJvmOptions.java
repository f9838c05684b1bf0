package io.headwater.cli;

import io.headwater.config.ConfigException;
import io.headwater.config.NodeConfig;
import io.headwater.local.NodeJvmOptions;
import java.nio.file.Path;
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
    NodeJvmOptions.createEnvironment()
        .forEach((name, value) -> System.out.println(name + "=" + value));
    createOptions(arguments).forEach(System.out::println);
  }

  static List<String> createOptions(String... arguments) {
    var parsed = new ServerJvmOptions();
    try {
      new CommandLine(parsed).setUnmatchedArgumentsAllowed(true).parseArgs(arguments);
      return parsed.configFile == null
          ? List.of()
          : NodeJvmOptions.createOptions(NodeConfig.load(parsed.configFile));
    } catch (ParameterException | ConfigException _) {
      return List.of();
    }
  }
}
