/**
 * Remote procedure calls between nodes, and between the control planes of sites.
 *
 * <p>All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.rpc;

import org.jspecify.annotations.NullMarked;
