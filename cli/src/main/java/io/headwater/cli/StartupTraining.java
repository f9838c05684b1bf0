package io.headwater.cli;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.util.List;

/**
 * Exercises the libraries that short commands load, so that scripts/build can store their classes
 * in the class data archive. It opens no connection and no file.
 */
final class StartupTraining {
  private record Sample(String name, List<Double> values) {}

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    Main.createCommandLine().execute("local", "up", "--help");
    var _ = new AdminClient("127.0.0.1:7001");
    var mapper = new TomlMapper();
    mapper.readValue(mapper.writeValueAsString(new Sample("name", List.of(1.0))), Sample.class);
  }
}
