/**
 * A partition's changes of epoch, and the adoption of what other sinks have shown.
 *
 * <p>What a sink has shown is not taken back. A transaction is adopted whole or reported as a
 * conflict. All state belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.takeover;

import org.jspecify.annotations.NullMarked;
