/** Primitives of all disk and wire formats. */
@NullMarked
package io.headwater.binary;

import org.jspecify.annotations.NullMarked;
