/**
 * Copies the files of a replica to and from a backup directory, as the chunks of a replica
 * transfer. The directory's end of a copy runs on the node if that has access to the directory, and
 * otherwise in the command.
 *
 * <p>Invariants: a file in a backup directory gets its name, which includes its checksum, only once
 * it is durable, and its content never changes. A node touches no path outside {@code
 * storage.backup_directory}.
 *
 * <p>Threads: each copy has its own, so that an unresponsive network file system blocks no other
 * work.
 */
@NullMarked
package io.headwater.backup;

import org.jspecify.annotations.NullMarked;
