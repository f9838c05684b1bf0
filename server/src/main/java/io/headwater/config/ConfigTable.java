package io.headwater.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One TOML table. Its accessors check values and throw errors that name the file and the key. */
final class ConfigTable {
  /** Names appear in file names, log lines, metric labels and {@code CLUSTER NODES}. */
  static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  private static final String EXPECTED_ADDRESS = "an address such as \"127.0.0.1:7000\"";

  private final Path file;
  private final String keyPrefix;
  private final JsonNode table;

  /** Throws if {@code table} has a key that is not one of {@code knownKeys}. */
  ConfigTable(Path file, String keyPrefix, JsonNode table, List<String> knownKeys) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    this.table = table;
    for (var property : table.properties()) {
      if (!knownKeys.contains(property.getKey())) {
        String key = keyPrefix + property.getKey();
        for (JsonNode value = property.getValue(); value.isObject() && !value.isEmpty(); ) {
          key += "." + value.fieldNames().next();
          value = value.elements().next();
        }
        throw new ConfigException(
            "%s: unknown key %s; expected one of: %s"
                .formatted(file, key, String.join(", ", knownKeys)));
      }
    }
  }

  /** Returns the table at {@code key}, which is empty if the file omits it. */
  ConfigTable getTable(String key, String... knownKeys) {
    if (hasKey(key) && !table.get(key).isObject()) {
      throw createError(key, "a table");
    }
    return new ConfigTable(file, keyPrefix + key + ".", table.path(key), List.of(knownKeys));
  }

  /** Returns the array of tables at {@code key}, which is empty if the file omits it. */
  List<ConfigTable> getTables(String key, String... knownKeys) {
    JsonNode array = table.path(key);
    if (hasKey(key) && !(array.isArray() && array.valueStream().allMatch(JsonNode::isObject))) {
      throw createError(key, "tables written as [[" + keyPrefix + key + "]]");
    }
    List<ConfigTable> tables = new ArrayList<>();
    for (JsonNode element : array) {
      String elementPrefix = "%s%s[%d].".formatted(keyPrefix, key, tables.size());
      tables.add(new ConfigTable(file, elementPrefix, element, List.of(knownKeys)));
    }
    return tables;
  }

  boolean hasKey(String key) {
    return table.has(key);
  }

  /** Parses a required string; {@code parser} rejects it with IllegalArgumentException. */
  <T> T parseString(String key, String expected, Function<String, T> parser) {
    return parseValue(key, table.path(key), expected, parser);
  }

  String getName(String key) {
    String expected = "a name of 1 to 63 letters, digits, '-', '_' or '.'";
    String name = parseString(key, expected, text -> text);
    if (!NAME.matcher(name).matches()) {
      throw createError(key, expected);
    }
    return name;
  }

  /** Returns an absolute path; a relative one starts at the directory of the file. */
  Path getPath(String key, String expected) {
    String path = parseString(key, expected, text -> text);
    if (path.isBlank()) {
      throw createError(key, expected);
    }
    if (path.startsWith("~")) {
      throw createError(key, expected + " that does not begin with ~, which is not expanded");
    }
    return parseString(key, expected, file.toAbsolutePath()::resolveSibling).normalize();
  }

  Address getAddress(String key) {
    return parseString(key, EXPECTED_ADDRESS, Address::parse);
  }

  List<Address> getAddresses(String key) {
    String expected = "a non-empty array, each element " + EXPECTED_ADDRESS;
    JsonNode array = table.path(key);
    if (!array.isArray() || array.isEmpty()) {
      throw createError(key, expected);
    }
    return array.valueStream().map(v -> parseValue(key, v, expected, Address::parse)).toList();
  }

  long getSize(String key, long defaultBytes, long minimumBytes) {
    if (!hasKey(key)) {
      return defaultBytes;
    }
    String expected =
        "a size of at least \"%s\" (units: B, KiB, MiB, GiB, TiB, KB, MB, GB, TB)"
            .formatted(Units.formatSize(minimumBytes));
    long bytes = parseString(key, expected, Units::parseSize);
    if (bytes < minimumBytes) {
      throw createError(key, expected);
    }
    return bytes;
  }

  Duration getDuration(String key, Duration defaultValue, Duration minimum) {
    if (!hasKey(key)) {
      return defaultValue;
    }
    String expected =
        "a duration of at least \"%dms\" (units: ms, s, m, h, d)".formatted(minimum.toMillis());
    Duration duration = parseString(key, expected, Units::parseDuration);
    if (duration.compareTo(minimum) < 0) {
      throw createError(key, expected);
    }
    return duration;
  }

  int getInteger(String key, int defaultValue, int minimum, int maximum) {
    JsonNode value = table.path(key);
    if (hasKey(key)
        && !(value.isIntegralNumber()
            && value.canConvertToInt()
            && value.intValue() >= minimum
            && value.intValue() <= maximum)) {
      throw createError(key, "an integer from %d to %d".formatted(minimum, maximum));
    }
    return value.asInt(defaultValue);
  }

  /** Returns a required, non-empty array of integers from 0 to {@code limit} - 1. */
  List<Integer> getIndexes(String key, int limit) {
    JsonNode array = table.path(key);
    if (!array.isArray()
        || array.isEmpty()
        || !array
            .valueStream()
            .allMatch(
                value -> value.isInt() && value.intValue() >= 0 && value.intValue() < limit)) {
      throw createError(key, "a non-empty array of integers from 0 to " + (limit - 1));
    }
    return array.valueStream().map(JsonNode::intValue).toList();
  }

  /** Returns an array of strings, which is empty by default. */
  List<String> getStrings(String key) {
    JsonNode array = table.path(key);
    if (hasKey(key) && !(array.isArray() && array.valueStream().allMatch(JsonNode::isTextual))) {
      throw createError(key, "an array of strings, such as [\"purchase:\"]");
    }
    return array.valueStream().map(JsonNode::textValue).toList();
  }

  double getNonNegativeNumber(String key, double defaultValue) {
    JsonNode value = table.path(key);
    if (hasKey(key)
        && !(value.isNumber()
            && Double.isFinite(value.doubleValue())
            && value.doubleValue() >= 0)) {
      throw createError(key, "a number that is not negative");
    }
    return value.asDouble(defaultValue);
  }

  boolean getBoolean(String key, boolean defaultValue) {
    if (hasKey(key) && !table.get(key).isBoolean()) {
      throw createError(key, "true or false");
    }
    return table.path(key).asBoolean(defaultValue);
  }

  ConfigException createError(String key, String expected) {
    String actual = hasKey(key) ? "= " + table.get(key) : "is missing";
    return new ConfigException(
        "%s: %s%s %s; expected %s".formatted(file, keyPrefix, key, actual, expected));
  }

  private <T> T parseValue(
      String key, JsonNode value, String expected, Function<String, T> parser) {
    if (!value.isTextual()) {
      throw createError(key, expected);
    }
    try {
      return parser.apply(value.textValue());
    } catch (IllegalArgumentException e) {
      throw createError(key, expected);
    }
  }
}
