/**
 * The open-loop load generator, which checks every answer and measures lag from outside. Each
 * stream owns a disjoint set of keys, one event loop and its own connections, so no state is shared
 * between threads. Site index 0 is the source.
 */
@NullMarked
package io.headwater.bench.load;

import org.jspecify.annotations.NullMarked;
