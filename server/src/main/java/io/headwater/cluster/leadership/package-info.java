/**
 * Which nodes are alive and lead which groups, and the balancing of leaders.
 *
 * <p>The directory is a routing hint; only Raft decides who leads. All state belongs to the control
 * scheduler.
 */
@NullMarked
package io.headwater.cluster.leadership;

import org.jspecify.annotations.NullMarked;
