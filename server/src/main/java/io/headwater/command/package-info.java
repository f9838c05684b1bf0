/**
 * Client commands as functions over a {@link io.headwater.keyspace.Keyspace}, with Valkey's replies
 * and error messages.
 *
 * <p>Every value is one record with a canonical encoding, and a collection is never empty. Commands
 * write to a {@link io.headwater.command.StagedKeyspace}, so one that fails changes nothing. The
 * package does no I/O and its only shared mutable state is {@code OffsetCache}; a task runs on one
 * thread at a time.
 */
@NullMarked
package io.headwater.command;

import org.jspecify.annotations.NullMarked;
