/**
 * Commands that wait: the blocking pops and {@code WAIT}. Each runs on its connection's event loop.
 */
@NullMarked
package io.headwater.frontend.blocking;

import org.jspecify.annotations.NullMarked;
