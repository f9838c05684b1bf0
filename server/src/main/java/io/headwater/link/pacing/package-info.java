/**
 * Decides how much each node, connection and session may send to another site.
 *
 * <p>Queues are bounded in bytes, and no session can starve another. The classes do no I/O and
 * start no thread; {@code link.gateway} drives them.
 */
@NullMarked
package io.headwater.link.pacing;

import org.jspecify.annotations.NullMarked;
