package io.headwater.partition.log;

import io.headwater.record.Version;

/**
 * A boundary between two rows of the real-time queue.
 *
 * @param position the last change before the boundary
 * @param byteOffset the size of all rows ever written before the boundary
 */
public record QueueCursor(Version position, long byteOffset) {}
