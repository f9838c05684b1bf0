package io.headwater.cli;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.headwater.client.AdminClient;
import io.headwater.runtime.ProcessLocale;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * Exercises the libraries that short commands load, so that scripts/build can store their classes
 * in the class data archive. It opens no connection and no file.
 */
final class StartupTraining {
  private record Sample(String name, List<Double> values) {}

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException, NoSuchAlgorithmException {
    ProcessLocale.setRootLocale();
    Main.createCommandLine().execute("local", "up", "--help");
    var _ = new AdminClient("127.0.0.1:7001");
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    engine.wrap(
        ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    var mapper = new TomlMapper();
    mapper.readValue(mapper.writeValueAsString(new Sample("name", List.of(1.0))), Sample.class);
  }
}
