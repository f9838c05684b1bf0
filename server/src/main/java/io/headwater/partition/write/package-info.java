/** Turns write operations, expiries and purges into log entries. */
@NullMarked
package io.headwater.partition.write;

import org.jspecify.annotations.NullMarked;
