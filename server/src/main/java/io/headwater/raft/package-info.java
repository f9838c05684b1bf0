/** Raft groups that share one log and one connection per peer. */
@NullMarked
package io.headwater.raft;

import org.jspecify.annotations.NullMarked;
