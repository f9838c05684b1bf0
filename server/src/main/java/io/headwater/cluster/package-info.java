/**
 * The control plane of a site: the metadata group, the leader directory, leader balancing, and the
 * operator's operations. {@link io.headwater.cluster.ControlPlane} is the entry point.
 *
 * <p>Nothing here is on the data path: partitions serve and nodes restart while the metadata group
 * has no leader. All state belongs to the control scheduler, and futures complete on it, unless a
 * method says otherwise. The package starts no thread and runs in the simulator.
 */
@NullMarked
package io.headwater.cluster;

import org.jspecify.annotations.NullMarked;
