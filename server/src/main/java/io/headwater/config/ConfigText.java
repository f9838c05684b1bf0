package io.headwater.config;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the text of a configuration file. Keys have the form {@code table.key}. */
public final class ConfigText {
  private static final Pattern KEY = Pattern.compile("[\\w-]+\\.[\\w-]+");

  /** Values that are TOML already: numbers, booleans, quoted strings and arrays. */
  private static final Pattern TOML_VALUE =
      Pattern.compile("[+-]?[0-9][0-9_]*(\\.[0-9]+)?|true|false|\".*\"|'.*'|\\[.*]");

  private final Map<String, String> values = new LinkedHashMap<>();
  private final StringBuilder arrayTables = new StringBuilder();

  public void setString(String key, String value) {
    values.put(key, quoteString(value));
  }

  public void setInteger(String key, int value) {
    values.put(key, Integer.toString(value));
  }

  /**
   * Applies {@code --set} options, whose strings need no quotes.
   *
   * @param generatedKeys the keys that cannot have one value on all nodes
   * @throws IllegalArgumentException if a key is one of them or is malformed
   */
  public void applyOverrides(Map<String, String> overrides, List<String> generatedKeys) {
    overrides.forEach(
        (key, value) -> {
          if (!KEY.matcher(key).matches()) {
            throw new IllegalArgumentException(
                "unknown configuration key '" + key + "'; expected TABLE.KEY, such as node.memory");
          }
          if (generatedKeys.contains(key)) {
            throw new IllegalArgumentException(
                "configuration key '" + key + "' differs between nodes and cannot be overridden");
          }
          values.put(key, TOML_VALUE.matcher(value).matches() ? value : quoteString(value));
        });
  }

  public void addNode(NodeConfig.ClusterNode node) {
    arrayTables.append("\n[[cluster.nodes]]\n");
    appendString("name", node.name());
    appendString("client_address", node.addresses().client());
    appendString("admin_address", node.addresses().admin());
    appendString("peer_address", node.addresses().peer());
    appendString("link_address", node.addresses().link());
    if (!node.zone().isEmpty()) {
      appendString("zone", node.zone());
    }
  }

  public void addSite(NodeConfig.RemoteSite site) {
    arrayTables.append("\n[[replication.sites]]\n");
    appendString("name", site.name());
    arrayTables.append(
        site.linkAddresses().stream()
            .map(address -> quoteString(address.toString()))
            .collect(Collectors.joining(", ", "link_addresses = [", "]\n")));
  }

  /** Returns the file, whose first line is {@code comment}. */
  public String formatFile(String comment) {
    Map<String, StringBuilder> tables = new LinkedHashMap<>();
    values.forEach(
        (key, value) -> {
          int separator = key.indexOf('.');
          tables
              .computeIfAbsent(key.substring(0, separator), _ -> new StringBuilder())
              .append(key.substring(separator + 1) + " = " + value + "\n");
        });
    var text = new StringBuilder("# " + comment + "\n");
    tables.forEach((name, entries) -> text.append("\n[" + name + "]\n").append(entries));
    return text.append(arrayTables).toString();
  }

  private void appendString(String key, Object value) {
    arrayTables.append(key + " = " + quoteString(value.toString()) + "\n");
  }

  /** A JSON string is also a TOML basic string. */
  private static String quoteString(String text) {
    return TextNode.valueOf(text).toString();
  }
}
