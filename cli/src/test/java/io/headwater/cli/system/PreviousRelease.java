package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the commands of the release that {@code -Dprevious.launcher} names on a deployment. */
record PreviousRelease(TestDeployment deployment) {
  void runLocal(String... arguments) throws Exception {
    runCommand(
        Stream.of(
                List.of("local"),
                List.of(arguments),
                List.of("--dir=" + deployment.getLocalDeployment().getDirectory()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  void runCommand(String... arguments) throws Exception {
    String launcher = System.getProperty("previous.launcher");
    assertThat(launcher).as("-Dprevious.launcher, an earlier release's bin/headwater").isNotNull();
    new ExternalProgram(Path.of(launcher), deployment.getScratchDirectory()).runProgram(arguments);
  }
}
