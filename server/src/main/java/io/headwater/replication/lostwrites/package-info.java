/**
 * Saves the unreplicated writes of a former source, and repeats them at the current one on request.
 *
 * <p>A lost write is saved no later than the entry that overwrites it. Transactions that share keys
 * are applied together or not at all. All state belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.lostwrites;

import org.jspecify.annotations.NullMarked;
