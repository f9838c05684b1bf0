/**
 * Synchronous keys: no reply of the source acknowledges or shows a write of such a key before
 * enough sinks have published it. An unforced promotion keeps all that a sink has published.
 *
 * <p>The write is committed and streamed like any other, and only its reply waits. {@link
 * io.headwater.replication.synchronous.SynchronousGate} wraps the operations at every replica, and
 * {@link io.headwater.replication.synchronous.PendingWrites} follows the sinks' acknowledgements at
 * the leader.
 */
@NullMarked
package io.headwater.replication.synchronous;

import org.jspecify.annotations.NullMarked;
