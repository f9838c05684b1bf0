package io.headwater.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.OperationException;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.config.Units;
import io.headwater.replication.state.WriteSelection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The JSON object in a request's body. An unknown option is an error; a null one is absent. */
final class RequestOptions {
  private final JsonNode options;

  RequestOptions(byte[] body, List<String> knownNames) {
    try {
      options =
          body.length == 0
              ? Json.MAPPER.createObjectNode()
              : Json.decodeValue(body, JsonNode.class);
    } catch (MalformedDataException e) {
      throw createError("the request body is not valid JSON");
    }
    if (!options.isObject()) {
      throw createError("the request body must be a JSON object");
    }
    for (var property : options.properties()) {
      if (!knownNames.contains(property.getKey())) {
        throw createError(
            "unknown option \"%s\"; expected one of %s".formatted(property.getKey(), knownNames));
      }
    }
  }

  /** Decodes {@code body} as a record of {@code type}, all of whose components it must have. */
  static <T> T decodeRequest(byte[] body, Class<T> type) {
    try {
      T request =
          Json.MAPPER
              .readerFor(type)
              .withFeatures(
                  DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                  DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .readValue(body);
      if (request == null) {
        throw createError("the request body must be a JSON object");
      }
      return request;
    } catch (IOException e) {
      throw createError("the request body is invalid: " + e.getMessage());
    }
  }

  static <T> T decodeBinaryRequest(byte[] body, Function<byte[], T> decoder) {
    try {
      return decoder.apply(body);
    } catch (MalformedDataException e) {
      throw createError("the request body is invalid: " + e.getMessage());
    }
  }

  boolean getFlag(String name) {
    return getValue(name, JsonNode::isBoolean, "true or false").asBoolean(false);
  }

  int getInteger(String name, int defaultValue) {
    return getValue(name, JsonNode::isInt, "an integer").asInt(defaultValue);
  }

  @Nullable String findString(String name) {
    return getValue(name, JsonNode::isTextual, "a string").textValue();
  }

  String requireString(String name) {
    String value = findString(name);
    if (value == null) {
      throw createError("the option \"%s\" is required".formatted(name));
    }
    return value;
  }

  String requireName(String name) {
    String value = requireString(name);
    if (!NodeConfig.isValidName(value)) {
      throw createError(
          "%s=%s; expected 1 to 63 letters, digits, '-', '_' or '.'"
              .formatted(name, options.path(name)));
    }
    return value;
  }

  List<String> requireStrings(String name) {
    JsonNode array = options.path(name);
    if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isTextual)) {
      throw createError("the option \"%s\" must be a non-empty array of strings".formatted(name));
    }
    return array.valueStream().map(JsonNode::textValue).toList();
  }

  /** Returns an empty list if the option is absent. */
  List<String> getOptionalStrings(String name) {
    return options.hasNonNull(name) ? requireStrings(name) : List.of();
  }

  Address requireAddress(String name) {
    return parseAddress(name, requireString(name));
  }

  List<Address> requireAddresses(String name) {
    return requireStrings(name).stream().map(text -> parseAddress(name, text)).toList();
  }

  Duration getDuration(String name, Duration defaultValue, Duration maximum) {
    String text = findString(name);
    try {
      Duration value = text == null ? defaultValue : Units.parseDuration(text);
      if (value.isZero() || value.compareTo(maximum) > 0) {
        throw createError(
            "%s=%s; expected more than 0s and at most %ds"
                .formatted(name, text, maximum.toSeconds()));
      }
      return value;
    } catch (IllegalArgumentException e) {
      throw createError(name + ": " + e.getMessage());
    }
  }

  /** Returns the options {@code epoch} and {@code keys}. */
  WriteSelection getWriteSelection() {
    int epoch = getInteger("epoch", WriteSelection.NO_EPOCH);
    if (options.hasNonNull("epoch") && epoch < 1) {
      throw createError("epoch=%d; expected at least 1".formatted(epoch));
    }
    List<String> keys = getOptionalStrings("keys");
    return new WriteSelection(
        epoch, keys.stream().map(LostWriteExport::parseKey).toList(), getFlag("partial"));
  }

  /** Throws unless the caller has confirmed the {@code consequence} of the operation. */
  void requireConfirmation(String consequence) {
    if (!getFlag("yes")) {
      throw createError(consequence + "; confirm with --yes (in JSON, \"yes\": true)");
    }
  }

  private JsonNode getValue(String name, Predicate<JsonNode> hasType, String expected) {
    JsonNode value = options.path(name);
    if (options.hasNonNull(name) && !hasType.test(value)) {
      throw createError("%s=%s; expected %s".formatted(name, value, expected));
    }
    return value;
  }

  private static Address parseAddress(String name, String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw createError(name + ": " + e.getMessage());
    }
  }

  private static OperationException createError(String message) {
    return new OperationException(OperationException.Kind.INVALID_REQUEST, message);
  }
}
