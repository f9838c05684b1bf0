package io.headwater.wal;

/** A record on its way to {@code location}. Its body is {@code prefix}, then {@code payload}. */
record Frame(long location, byte[] prefix, byte[] payload) {
  int getSize() {
    return SegmentFormat.FRAME_HEADER_BYTES + prefix.length + payload.length;
  }

  long getEndLocation() {
    return location + getSize();
  }
}
