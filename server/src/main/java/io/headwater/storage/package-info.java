/** The durable state of partitions: records, hash trees, queues and indexes. */
@NullMarked
package io.headwater.storage;

import org.jspecify.annotations.NullMarked;
