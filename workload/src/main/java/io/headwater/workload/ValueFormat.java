package io.headwater.workload;

/** The serialization of values. Keys and the fields that each write changes are the same in all. */
public enum ValueFormat {
  /** Compact JSON; a profile has about 3 KB. */
  JSON,
  /** The Protocol Buffers wire format. */
  BINARY,
  /** One {@code path=value} line for each scalar. */
  TEXT,
  /** The lengths of {@link #JSON}, but every written value consists of new random bytes. */
  INCOMPRESSIBLE,
  /** {@link #JSON}, but the keys of a profile's three maps have a new order in each version. */
  UNORDERED,
  /** {@link #UNORDERED}, and each version of a profile has a new UUID, position and HMAC. */
  NOISY,
  /** {@link #JSON}, but profiles are compressed with zlib. */
  DEFLATED;

  DocumentWriter createWriter() {
    return switch (this) {
      case JSON, INCOMPRESSIBLE, UNORDERED, NOISY, DEFLATED -> new JsonDocumentWriter();
      case BINARY -> new BinaryDocumentWriter();
      case TEXT -> new TextDocumentWriter();
    };
  }
}
