/**
 * The index of recent changes: the keys that a replica has changed after a position, by slot group
 * (journal/decisions/recent-changes.md). Every replica builds its own, so the log carries nothing
 * for it.
 *
 * <p>Changes collect in a {@link io.headwater.storage.recent.ChangedKeyLog}, which a checkpoint
 * turns into chunks. Each chunk links to the previous one of its slot group, and the {@link
 * io.headwater.storage.recent.HeadRow} links to the last ones. The package knows only the rows of
 * its table, so a replica transfer copies the index with the other tables.
 *
 * <p>A change's <i>stamp</i> is its version if that is above the partition's previous position.
 * Otherwise, as in a repair, a rollback or a removal, it is the position of its log entry.
 */
@NullMarked
package io.headwater.storage.recent;

import org.jspecify.annotations.NullMarked;
