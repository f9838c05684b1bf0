/** The contract between client commands and the partitions that run them. */
@NullMarked
package io.headwater.keyspace;

import org.jspecify.annotations.NullMarked;
