package io.headwater.link.compression;

import io.headwater.delta.Bytes;
import io.headwater.delta.Decimals;
import io.headwater.delta.InflatedDeltas;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Codes statements: a byte of flags, the versions, the checksum, the key and the payload. */
final class StatementModel {
  /** The argument of a decoder's {@link #codeStatement}. */
  static final Statement UNKNOWN =
      new Statement(Kind.NAME, null, Version.ZERO, null, OptionalInt.empty(), new byte[0]);

  /** The index of a kind in this list is its value in the two low bits of the flags. */
  private static final List<Kind> KINDS = List.of(Kind.PUT, Kind.DELTA, Kind.DELETE, Kind.NAME);

  private static final int KIND_MASK = 3;
  private static final int HAS_KEY = 1 << 2;
  private static final int HAS_BASE = 1 << 3;
  private static final int HAS_CHECKSUM = 1 << 4;
  private static final int HAS_PAYLOAD = 1 << 5;
  private static final int IS_NEXT_VERSION = 1 << 6;
  private static final int HAS_SUFFIX = 1 << 7;

  private static final int FLAGS_CONTEXT = 1;
  private static final int VERSION_CONTEXT = 2;
  private static final int BASE_CONTEXT = 4;
  private static final int KEY_CONTEXT = 5;
  private static final int PAYLOAD_CONTEXT = 6;
  private static final int EDITS_CONTEXT = 7;
  private static final int TRANSACTION_CONTEXT = 8;
  private static final int INFLATED_CONTEXT = 9;

  // The epoch of a version.
  private static final int SAME_EPOCH = 0;
  private static final int OTHER_EPOCH = 1;
  private static final int NEW_EPOCH = 2;
  private static final int ZERO_VERSION = 3;

  private static final int MODELLED_SEQUENCE_BITS = 2;

  private final RangeCoder coder;
  private final DirectModel direct;
  private final ContentModel content;
  private final DeltaModel deltas;
  private int previousFlags;
  private boolean previousTransactional;

  /** The last version in an epoch other than that of its reference. */
  private Version otherVersion = Version.ZERO;

  StatementModel(RangeCoder coder, DirectModel direct, ContentModel content, DeltaModel deltas) {
    this.coder = coder;
    this.direct = direct;
    this.content = content;
    this.deltas = deltas;
  }

  /** Codes {@code statement}, which follows one with version {@code previous} in its partition. */
  Statement codeStatement(Statement statement, Version previous, WorkBudget budget) {
    int flagsContext = Bytes.computeHash(FLAGS_CONTEXT, previousFlags);
    int flags = direct.codeByte(flagsContext, computeFlags(statement, previous));
    previousFlags = flags;
    Kind kind = KINDS.get(flags & KIND_MASK);
    Version version =
        (flags & IS_NEXT_VERSION) != 0
            ? previous.getNext()
            : codeVersion(VERSION_CONTEXT, flags, previous, statement.version());
    Version base = statement.baseVersion();
    if ((flags & HAS_BASE) != 0) {
      base = codeVersion(BASE_CONTEXT, flags, version, base == null ? Version.ZERO : base);
    }
    OptionalInt checksum = statement.checksum();
    if ((flags & HAS_CHECKSUM) != 0) {
      checksum = OptionalInt.of((int) coder.codeUniformBits(Integer.SIZE, checksum.orElse(0)));
    }
    Key key = statement.key();
    if ((flags & HAS_KEY) != 0) {
      key = codeKey(flags, key, budget);
    }
    byte[] payload = statement.payload();
    if ((flags & HAS_PAYLOAD) != 0) {
      int family = Bytes.computeHash(key == null ? 0 : computeFamily(key), flags & KIND_MASK);
      payload = codePayload(kind, family, payload, budget);
    }
    previousTransactional =
        direct.codeFlag(
            Bytes.computeHash(TRANSACTION_CONTEXT, previousTransactional ? 1 : 0),
            statement.transactional());
    return new Statement(kind, key, version, base, checksum, payload, previousTransactional);
  }

  /** {@code key} is null in a decoder. */
  private Key codeKey(int flags, @Nullable Key key, WorkBudget budget) {
    boolean hasSuffix = (flags & HAS_SUFFIX) != 0;
    int context = Bytes.computeHash(KEY_CONTEXT, flags & (KIND_MASK | HAS_SUFFIX));
    byte[] bytes = key == null ? UNKNOWN.payload() : hasSuffix ? key.encodeKey() : key.getBytes();
    bytes = content.codeBytes(context, budget.allowsKey(), bytes);
    return key != null ? key : hasSuffix ? Key.decodeKey(bytes, 0, bytes.length) : new Key(bytes);
  }

  private static int computeFlags(Statement statement, Version previous) {
    Key key = statement.key();
    return KINDS.indexOf(statement.kind())
        | (key != null ? HAS_KEY : 0)
        | (key != null && key.hasSuffix() ? HAS_SUFFIX : 0)
        | (statement.baseVersion() != null ? HAS_BASE : 0)
        | (statement.checksum().isPresent() ? HAS_CHECKSUM : 0)
        | (statement.payload().length > 0 ? HAS_PAYLOAD : 0)
        | (statement.version().equals(previous.getNext()) ? IS_NEXT_VERSION : 0);
  }

  private Version codeVersion(int role, int flags, Version reference, Version version) {
    int context = Bytes.computeHash(role, flags);
    int method = direct.codeSymbol(context, selectEpochMethod(reference, version));
    if (method == ZERO_VERSION) {
      return Version.ZERO;
    }
    Version nearest = method == SAME_EPOCH ? reference : otherVersion;
    long epoch =
        method == NEW_EPOCH ? coder.codeUniformBits(Long.SIZE, version.epoch()) : nearest.epoch();
    long distance = version.sequence() - nearest.sequence();
    distance = direct.codeSignedInteger(context + 1 + method, MODELLED_SEQUENCE_BITS, distance);
    Version result = new Version(epoch, nearest.sequence() + distance);
    if (method != SAME_EPOCH) {
      otherVersion = role == VERSION_CONTEXT ? reference : result;
    }
    return result;
  }

  private int selectEpochMethod(Version reference, Version version) {
    if (version.equals(Version.ZERO)) {
      return ZERO_VERSION;
    }
    if (version.epoch() == reference.epoch()) {
      return SAME_EPOCH;
    }
    return version.epoch() == otherVersion.epoch() ? OTHER_EPOCH : NEW_EPOCH;
  }

  private byte[] codePayload(Kind kind, int family, byte[] payload, WorkBudget budget) {
    if (kind == Kind.DELTA) {
      boolean inflated = InflatedDeltas.hasMarker(payload);
      byte[] edits = inflated ? InflatedDeltas.removeMarker(payload) : payload;
      boolean hasEdits = !coder.isDecoding() && budget.allowsDelta() && DeltaModel.canModel(edits);
      if (direct.codeFlag(Bytes.computeHash(EDITS_CONTEXT, family), hasEdits)) {
        return direct.codeFlag(Bytes.computeHash(INFLATED_CONTEXT, family), inflated)
            ? InflatedDeltas.addMarker(deltas.codeDelta(~family, edits))
            : deltas.codeDelta(family, edits);
      }
    }
    int context = Bytes.computeHash(PAYLOAD_CONTEXT, family);
    return content.codeRecord(context, budget.allowsRecord(), payload);
  }

  /**
   * Returns a hash of the letters at the start of {@code key}, if punctuation follows them. Keys
   * with the same prefix usually have similar values.
   */
  private static int computeFamily(Key key) {
    if (key.hasSuffix()) {
      return 2;
    }
    int hash = 0;
    for (byte character : key.getBytes()) {
      if (!Bytes.isLetter(character)) {
        return Decimals.isDigit(character) ? 1 : hash;
      }
      hash = 31 * hash + character;
    }
    return 1;
  }
}
