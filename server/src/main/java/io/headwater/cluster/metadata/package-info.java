/**
 * The Raft group that replicates the site's metadata document, and each node's stored copy.
 *
 * <p>All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.metadata;

import org.jspecify.annotations.NullMarked;
