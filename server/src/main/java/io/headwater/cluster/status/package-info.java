/**
 * Collects the reports of partitions and nodes, and combines them into the status of a site.
 *
 * <p>A reported lag never understates. All state belongs to the control scheduler.
 */
@NullMarked
package io.headwater.cluster.status;

import org.jspecify.annotations.NullMarked;
