/** A leader's pending state, and the builder of its next log entry. */
@NullMarked
package io.headwater.partition.leader;

import org.jspecify.annotations.NullMarked;
