/**
 * Adds and removes nodes and sites, and makes the replicas match the metadata document.
 *
 * <p>All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.membership;

import org.jspecify.annotations.NullMarked;
