/**
 * The events of a recorded run and their file format. All times are microseconds since 1970 on the
 * recording process's monotonic clock, except those that a node reported. The recorder is
 * thread-safe; everything else is immutable.
 */
@NullMarked
package io.headwater.checker.history;

import org.jspecify.annotations.NullMarked;
