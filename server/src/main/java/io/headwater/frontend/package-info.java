/**
 * The client port: Redis Cluster over RESP2 and RESP3. This package assembles its subpackages.
 *
 * <p>A request passes through {@code SocketConnection}, {@code ClientSession}, its connection's
 * {@code SlotQueue} and the event loop's {@code Dispatcher}, which submits it in a {@code
 * RequestBatch}. Replies leave in request order, and a connection's commands on one slot take
 * effect in that order. {@code MOVED}, {@code TRYAGAIN}, {@code CLUSTERDOWN} and {@code LOADING}
 * are sent only for a command that has not taken effect and never will.
 */
@NullMarked
package io.headwater.frontend;

import org.jspecify.annotations.NullMarked;
