/**
 * Reads and converts what releases through 0.3.0 stored about a partition's replication. A leader
 * converts it through the log before it takes any role.
 */
@NullMarked
package io.headwater.replication.migration;

import org.jspecify.annotations.NullMarked;
