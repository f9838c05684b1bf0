/** Linearizable reads on leaders and followers. */
@NullMarked
package io.headwater.partition.read;

import org.jspecify.annotations.NullMarked;
