/**
 * What both the stream and fullsync need of a session: its lifetime, flow control and liveness.
 *
 * <p>No callback of a session runs after it has closed. All state belongs to the partition's
 * scheduler.
 */
@NullMarked
package io.headwater.replication.session;

import org.jspecify.annotations.NullMarked;
