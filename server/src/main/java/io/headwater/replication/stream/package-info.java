/**
 * The real-time stream of one partition at both ends, and the application of statements at a sink.
 *
 * <p>Only committed changes are sent. A sink applies a statement only if it holds nothing newer,
 * and shows a transaction whole or not at all. All state belongs to the partition's scheduler.
 */
@NullMarked
package io.headwater.replication.stream;

import org.jspecify.annotations.NullMarked;
