package io.headwater.config;

/** The configuration is invalid. The message names the file, the key and the expected value. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }
}
