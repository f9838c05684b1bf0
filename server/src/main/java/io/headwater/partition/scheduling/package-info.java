/** When and where a replica's work runs, and the limits that the replicas of a node share. */
@NullMarked
package io.headwater.partition.scheduling;

import org.jspecify.annotations.NullMarked;
