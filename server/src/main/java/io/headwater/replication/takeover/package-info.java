/**
 * A partition's side of a promotion: its promise, the choice of donors, its fork and the loss
 * windows.
 *
 * <p>Histories are never merged: a fork continues each slot group from one position. All state
 * belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.takeover;

import org.jspecify.annotations.NullMarked;
