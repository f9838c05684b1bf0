/** Unpublished changes of a repair, their rollback, and the quarantine. */
@NullMarked
package io.headwater.partition.repair;

import org.jspecify.annotations.NullMarked;
