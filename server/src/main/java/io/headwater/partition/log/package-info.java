/**
 * The formats of log entries and of the state that they carry, and their resolution on followers.
 */
@NullMarked
package io.headwater.partition.log;

import org.jspecify.annotations.NullMarked;
