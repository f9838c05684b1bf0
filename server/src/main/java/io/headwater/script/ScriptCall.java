package io.headwater.script;

import java.util.List;

/** A script with the values of its {@code KEYS} and {@code ARGV}. */
public record ScriptCall(Script script, List<byte[]> keys, List<byte[]> arguments) {}
