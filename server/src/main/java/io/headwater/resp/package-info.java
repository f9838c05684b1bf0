/**
 * The client port: Redis Cluster over RESP2 and RESP3.
 *
 * <p>A request passes through {@code RequestParser}, {@code Session}, its connection's {@code
 * SlotQueue} and the event loop's {@code Dispatcher}, which submits it in a {@code RequestBatch}.
 * Replies leave in request order, and a connection's commands on one slot take effect in that
 * order. {@code MOVED}, {@code TRYAGAIN}, {@code CLUSTERDOWN} and {@code LOADING} are sent only for
 * a command that has not taken effect and never will.
 *
 * <p>An event loop owns its connections and their requests. A batch and its requests belong to the
 * {@link io.headwater.keyspace.KeyValueService} from submission until completion.
 */
@NullMarked
package io.headwater.resp;

import org.jspecify.annotations.NullMarked;
