package io.headwater.storage;

import io.headwater.record.Key;
import org.jspecify.annotations.Nullable;

/**
 * A position in a partition's index of expiry times.
 *
 * @param previousKey the key with {@code expiryMillis} that it follows; null precedes all of them
 */
public record ExpiryPosition(long expiryMillis, @Nullable Key previousKey) {
  byte[] encodeStartKey() {
    return previousKey == null
        ? RowKeys.getExpiryStart(expiryMillis)
        : RowKeys.getSuccessor(RowKeys.encodeExpiryKey(expiryMillis, previousKey));
  }
}
