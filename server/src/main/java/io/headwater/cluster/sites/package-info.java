/**
 * The agreement between sites on their source and their members. docs/internals/replication.md
 * describes the protocol.
 *
 * <p>Every decision is a compare-and-set of the site's metadata, so any node may repeat any step.
 * The leader of partition 0, which also receives the other sites' messages, takes the steps that no
 * command waits for. All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.sites;

import org.jspecify.annotations.NullMarked;
