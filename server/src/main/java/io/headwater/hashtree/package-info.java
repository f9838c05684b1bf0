/** Finds the records that differ between two sites under a hash tree node that differs. */
@NullMarked
package io.headwater.hashtree;

import org.jspecify.annotations.NullMarked;
