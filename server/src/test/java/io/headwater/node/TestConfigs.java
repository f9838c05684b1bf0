package io.headwater.node;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Configuration files of a test deployment whose first site is the source.
 *
 * @param addresses maps "NODE/client", "NODE/admin", "NODE/peer" and "NODE/link" to an address
 */
record TestConfigs(
    List<String> siteNames, int nodeCount, int partitionCount, UnaryOperator<String> addresses) {

  List<String> getNodeNames(String site) {
    return IntStream.rangeClosed(1, nodeCount).mapToObj(number -> site + "-" + number).toList();
  }

  String formatMember(String member) {
    var text = new StringBuilder("[[cluster.nodes]]\nname = \"" + member + "\"\n");
    for (String port : List.of("client", "admin", "peer", "link")) {
      text.append("%s_address = \"%s\"\n".formatted(port, addresses.apply(member + "/" + port)));
    }
    return text.toString();
  }

  String formatConfig(String site, String nodeName) {
    var text = new StringBuilder();
    text.append(
        """
        node = { name = "%s", data_directory = "%s", memory = "256MiB", cores = 2 }
        storage.min_free_bytes = "1MiB"
        [cluster]
        site = "%s"
        partition_count = %d
        [replication]
        initial_source = "%s"
        """
            .formatted(nodeName, nodeName, site, partitionCount, siteNames.getFirst()));
    getNodeNames(site).forEach(member -> text.append(formatMember(member)));
    for (String remoteSite : siteNames) {
      if (!remoteSite.equals(site)) {
        String linkAddresses =
            getNodeNames(remoteSite).stream()
                .map(member -> '"' + addresses.apply(member + "/link") + '"')
                .collect(Collectors.joining(", "));
        text.append(
            "[[replication.sites]]\nname = \"%s\"\nlink_addresses = [%s]\n"
                .formatted(remoteSite, linkAddresses));
      }
    }
    return text.toString();
  }
}
