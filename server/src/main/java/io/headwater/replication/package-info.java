/**
 * Cross-site replication of one partition: the roles of source and sink, and their sessions. {@code
 * ReplicatedPartition} is the entry point. All state belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication;

import org.jspecify.annotations.NullMarked;
