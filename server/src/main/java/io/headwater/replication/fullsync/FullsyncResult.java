package io.headwater.replication.fullsync;

/** What one fullsync sent; {@code bytesSent} is in compressed link bytes. */
public record FullsyncResult(long keysSent, long bytesSent) {}
