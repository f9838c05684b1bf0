package io.headwater.replication.takeover;

import io.headwater.record.Version;

/** A key that a promoted site took from another sink, and the position of the adopted change. */
public record AdoptedKey(byte[] key, Version origin) {}
