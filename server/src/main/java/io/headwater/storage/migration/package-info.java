/**
 * Reads the rows of store formats 1 and 2, and converts them to the current format. It uses no
 * RocksDB class; {@code storage.rocks.RocksMigration} runs it on a node's databases.
 */
@NullMarked
package io.headwater.storage.migration;

import org.jspecify.annotations.NullMarked;
