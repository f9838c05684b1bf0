/**
 * Deltas between two records, and against a record that only the receiver has.
 *
 * <p>Applying a delta to its base gives the target byte for byte. The entry points are stateless
 * and thread-safe.
 */
@NullMarked
package io.headwater.delta;

import org.jspecify.annotations.NullMarked;
