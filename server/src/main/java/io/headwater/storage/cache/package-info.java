/**
 * A node's cache of current records, bounded in bytes.
 *
 * <p>Any thread may use it; each shard has a lock.
 */
@NullMarked
package io.headwater.storage.cache;

import org.jspecify.annotations.NullMarked;
