package io.headwater.local;

import io.headwater.node.Node;
import io.headwater.runtime.ProcessLocale;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** The main class of a local node: the production node, on a network that can be isolated. */
final class NodeProcess {
  private NodeProcess() {}

  /** The arguments are the configuration file and the file of the {@link IsolationFlag}. */
  public static void main(String[] arguments) {
    ProcessLocale.setRootLocale();
    try {
      BooleanSupplier isolated = new IsolationFlag(Path.of(arguments[1])).mapIntoMemory();
      Node.runUntilStopped(
          Path.of(arguments[0]), network -> new IsolatingNetwork(network, isolated));
    } catch (Exception e) {
      ManagedProcess.exitWithError(e);
    }
  }
}
