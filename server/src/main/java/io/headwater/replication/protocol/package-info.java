/**
 * The messages that the leaders of one partition at two sites exchange, and the state that they
 * name.
 *
 * <p>A session is one ordered stream in each direction. A lost, repeated or reordered packet ends
 * it, and the next session resumes from what the sink has made durable. Every statement is true at
 * the stream position at which it is sent, and positions never decrease.
 */
@NullMarked
package io.headwater.replication.protocol;

import org.jspecify.annotations.NullMarked;
