package io.headwater.local;

import java.nio.file.Path;

/**
 * The names, addresses and files of one node.
 *
 * @param clientPort the first of four consecutive ports: client, admin, peer and link
 */
public record LocalNode(String name, String site, int clientPort, Path directory) {
  static final int PORT_COUNT = 4;

  public String getClientAddress() {
    return formatAddress(clientPort);
  }

  public String getAdminAddress() {
    return formatAddress(clientPort + 1);
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getConfigFile() {
    return directory.resolve("node.toml");
  }

  public Path getLogFile() {
    return getProcess().getLogFile();
  }

  /** Returns the identifier within the site, which is one less than the number in the name. */
  int getNodeId() {
    return Integer.parseInt(name.substring(site.length() + 1)) - 1;
  }

  String getPeerAddress() {
    return formatAddress(clientPort + 2);
  }

  int getLinkPort() {
    return clientPort + 3;
  }

  ManagedProcess getProcess() {
    return new ManagedProcess(name, directory);
  }

  IsolationFlag getIsolationFlag() {
    return new IsolationFlag(directory.resolve("isolation"));
  }

  static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }
}
