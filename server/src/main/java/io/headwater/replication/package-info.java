/** Cross-site replication of one partition: stream, fullsync and takeover. */
@NullMarked
package io.headwater.replication;

import org.jspecify.annotations.NullMarked;
