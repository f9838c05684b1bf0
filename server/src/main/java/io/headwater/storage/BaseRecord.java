package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/**
 * A value of {@link Family#RECORDS}.
 *
 * @param frame the Zstandard frame from which the engine decompressed {@code value}, if any. The
 *     record cache keeps it, so a miss compresses nothing.
 */
public record BaseRecord(byte[] value, byte @Nullable [] frame) {}
