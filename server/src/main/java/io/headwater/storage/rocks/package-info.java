/**
 * The storage engine on RocksDB, with one database per partition, and the migration of earlier
 * databases.
 *
 * <p>No other package uses RocksDB. Its flushes and compactions run on threads that all databases
 * of a node share. The simulator replaces this package.
 */
@NullMarked
package io.headwater.storage.rocks;

import org.jspecify.annotations.NullMarked;
