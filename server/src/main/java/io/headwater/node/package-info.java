/**
 * Assembles a node. {@link io.headwater.node.NodeCore} wires the subsystems from injected resources
 * and also runs in the simulator; {@link io.headwater.node.Node} provides the real ones.
 */
@NullMarked
package io.headwater.node;

import org.jspecify.annotations.NullMarked;
