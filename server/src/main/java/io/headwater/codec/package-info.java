/** Deltas, block signatures and the compression of cross-site frames. */
@NullMarked
package io.headwater.codec;

import org.jspecify.annotations.NullMarked;
