/**
 * Backs up and restores one partition.
 *
 * <p>A restored source never rolls back its sinks. All state belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.backup;

import org.jspecify.annotations.NullMarked;
