package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cli.Main;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LinkEmulatorCommandTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int TIMEOUT_MILLIS = 30_000;

  @TempDir Path directory;

  @Test
  void forwardsCountsCutsAndHeals() throws IOException {
    try (var ports = PortReservation.reservePorts(3);
        var sink = new ServerSocket(0, 0, LOOPBACK)) {
      sink.setSoTimeout(TIMEOUT_MILLIS);
      Process emulator = startEmulator(ports.getBasePort(), sink.getLocalPort());
      try (var output = emulator.inputReader()) {
        assertThat(output.readLine()).endsWith("through 127.0.0.1:" + ports.getBasePort());
        try (var sender = new Socket(LOOPBACK, ports.getBasePort());
            var receiver = sink.accept()) {
          runCommand(0, "cut");
          sender.getOutputStream().write(new byte[100]);
          receiver.setSoTimeout(300);
          assertThatThrownBy(() -> receiver.getInputStream().read())
              .isInstanceOf(SocketTimeoutException.class);

          runCommand(0, "heal");
          receiver.setSoTimeout(TIMEOUT_MILLIS);
          assertThat(receiver.getInputStream().readNBytes(100)).hasSize(100);
          assertThat(runCommand(0, "bytes")).isEqualTo("100 0");
        }
      } finally {
        emulator.destroyForcibly();
      }
    }
  }

  @Test
  void namesTheCauseOfAnError() {
    assertThat(runCommand(1, "cut")).contains("start 'link-emulator run' first");
    assertThat(runCommand(2, "run", "--listen", "127.0.0.1:1", "--site", "127.0.0.1:2"))
        .contains("at least one sink");
  }

  private Process startEmulator(int firstPort, int sinkPort) throws IOException {
    return new ProcessBuilder(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "link-emulator",
                "run",
                "--dir=" + directory,
                "--rtt-ms=2",
                "--listen=127.0.0.1:" + firstPort,
                "--site=127.0.0.1:" + (firstPort + 2),
                "--site=127.0.0.1:" + sinkPort))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private String runCommand(int expectedExitCode, String... arguments) {
    var output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                Stream.concat(
                        Stream.of("link-emulator", "--dir=" + directory), Stream.of(arguments))
                    .toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString().strip();
  }
}
