/**
 * Routes, batches and repeats the tasks of connections. A batch and its requests belong to the
 * {@link io.headwater.keyspace.KeyValueService} from submission until completion, and otherwise to
 * their event loop.
 */
@NullMarked
package io.headwater.frontend.dispatch;

import org.jspecify.annotations.NullMarked;
