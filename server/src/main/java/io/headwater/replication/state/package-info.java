/**
 * A partition's durable replication state, its settings and its status reports.
 *
 * <p>A change of the state takes effect through the partition's log, in the entry of the records
 * that it describes. All state belongs to the partition's scheduler. The members of {@code
 * ReplicationContext} are shared by all partitions of a node.
 */
@NullMarked
package io.headwater.replication.state;

import org.jspecify.annotations.NullMarked;
