package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cli.Main;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts a deployment whose disk space, disk reads and CPUs a test can limit, without privileges.
 * The data directory of each source node is a tmpfs in a user namespace.
 */
final class ResourceLimits {
  /** The time that the threads of the source's nodes have spent on a CPU, and waiting for one. */
  record CpuTimes(Duration running, Duration waiting) {}

  private final Path scratchDirectory;

  /** The {@code struct Control} of limit_reads.c. */
  private final ByteBuffer readControl;

  private final List<Path> processDirectories = new ArrayList<>();
  private final List<Path> fillerFiles = new ArrayList<>();

  ResourceLimits(TestDeployment deployment, int siteCount, int nodeCount, String... options)
      throws IOException, InterruptedException {
    scratchDirectory = deployment.getScratchDirectory();
    ExternalProgram.requireInstalled(
        new ProcessBuilder("env", "unshare", "-rm", "true").start().waitFor() == 0,
        "mounting a tmpfs needs `unshare -rm`");
    Path library = scratchDirectory.resolve("limit_reads.so");
    runProgram("gcc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/limit_reads.c");
    Path controlFile = Files.createFile(scratchDirectory.resolve("read-limit"));
    try (var file =
        FileChannel.open(controlFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      readControl =
          file.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES)
              .order(ByteOrder.nativeOrder());
    }

    Path directory = deployment.getLocalDeployment().getDirectory();
    var script = new StringBuilder();
    for (int number = 1; number <= nodeCount; number++) {
      script.append(
          "mkdir -p '%1$s' && mount -t tmpfs -o size=640m tmpfs '%1$s' && "
              .formatted(directory.resolve(SOURCE + "-" + number, "data")));
    }
    Stream<String> launcher =
        Stream.of(
            "-rm",
            "sh",
            "-c",
            script + "exec env \"$@\"",
            "sh",
            "LD_PRELOAD=" + library,
            "READ_LIMIT_FILE=" + controlFile,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "local");
    runProgram(
        "unshare",
        Stream.of(
                launcher,
                deployment.listStartArguments(siteCount, nodeCount, options),
                Stream.of("--dir=" + directory))
            .flatMap(arguments -> arguments)
            .toArray(String[]::new));

    for (LocalNode node : deployment.getLocalDeployment().getNodes(SOURCE)) {
      long pid = deployment.getLocalDeployment().getStatus().getNode(node.name()).pid();
      processDirectories.add(Path.of("/proc/" + pid));
      fillerFiles.add(Path.of("/proc/" + pid + "/root" + node.getDataDirectory(), "filler"));
    }
  }

  /** Takes every free byte of the source's disks, as another program would. */
  void fillDisks() {
    byte[] block = new byte[1 << 20];
    for (Path file : fillerFiles) {
      try (OutputStream output =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
        while (true) {
          output.write(block);
        }
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("No space left on device");
      }
    }
  }

  void freeDisks() throws IOException {
    for (Path file : fillerFiles) {
      Files.delete(file);
    }
  }

  /** Lets each node complete one disk read per {@code serviceTime}; zero removes the limit. */
  void setReadServiceTime(Duration serviceTime) {
    readControl.putLong(0, serviceTime.toNanos());
  }

  /** Returns the number of disk reads that have waited behind at least eight others. */
  long getQueuedReadCount() {
    return readControl.getLong(Long.BYTES);
  }

  /** Returns the CPUs that this process may use, in the syntax of {@code taskset}. */
  static String readAllowedCpus() throws IOException {
    return Files.readString(Path.of("/proc/self/status"))
        .replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
  }

  /** Confines all nodes of the source to {@code cpuList}. */
  void setCpus(String cpuList) {
    for (Path directory : processDirectories) {
      // taskset fails if a thread ends meanwhile.
      awaitCondition()
          .untilAsserted(
              () -> runProgram("taskset", "-apc", cpuList, directory.getFileName().toString()));
    }
  }

  CpuTimes readCpuTimes() throws IOException {
    long runningNanos = 0;
    long waitingNanos = 0;
    for (Path directory : processDirectories) {
      try (Stream<Path> threads = Files.list(directory.resolve("task"))) {
        for (Path thread : threads.toList()) {
          try {
            String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
            runningNanos += Long.parseLong(fields[0]);
            waitingNanos += Long.parseLong(fields[1]);
          } catch (IOException _) {
            // The thread has ended.
          }
        }
      }
    }
    return new CpuTimes(Duration.ofNanos(runningNanos), Duration.ofNanos(waitingNanos));
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    ExternalProgram.findProgram(name, scratchDirectory).runProgram(arguments);
  }
}
