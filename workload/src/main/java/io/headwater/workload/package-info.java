/**
 * The seeded workload of a game back end. {@link io.headwater.workload.GameData} defines keys and
 * values, each a pure function of (seed, id, version); {@link io.headwater.workload.GameWorkload}
 * chooses the order of writes and reads. No class is thread-safe: use one instance per thread.
 */
@NullMarked
package io.headwater.workload;

import org.jspecify.annotations.NullMarked;
