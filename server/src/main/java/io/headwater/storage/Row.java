package io.headwater.storage;

/** A key and a value of some {@link Family}. */
record Row(byte[] key, byte[] value) {}
