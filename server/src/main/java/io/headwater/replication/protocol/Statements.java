package io.headwater.replication.protocol;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Creates and reads the statements of session messages. */
public final class Statements {
  private static final byte[] NO_PAYLOAD = {};

  private Statements() {}

  /** Returns statements that only name {@code keys}. */
  public static List<Statement> createNames(List<Key> keys) {
    return keys.stream()
        .map(
            key ->
                new Statement(
                    Statement.Kind.NAME, key, Version.ZERO, null, OptionalInt.empty(), NO_PAYLOAD))
        .toList();
  }

  /** Returns a statement with the whole of {@code record}, or a delete if that is null. */
  public static Statement createWhole(
      @Nullable Key key,
      Version version,
      @Nullable Version baseVersion,
      OptionalInt checksum,
      byte @Nullable [] record) {
    return record == null
        ? new Statement(
            Statement.Kind.DELETE, key, version, baseVersion, OptionalInt.empty(), NO_PAYLOAD)
        : new Statement(Statement.Kind.PUT, key, version, baseVersion, checksum, record);
  }

  /** Returns the record of a statement from {@link #createWhole}, or null for a delete. */
  public static byte @Nullable [] getWholeRecord(Statement statement) {
    if (statement.kind() == Statement.Kind.DELETE) {
      return null;
    }
    if (statement.kind() != Statement.Kind.PUT || !Records.isWellFormed(statement.payload())) {
      throw new MalformedDataException(
          "statement of kind=%s with %d bytes is not a whole record"
              .formatted(statement.kind(), statement.payload().length));
    }
    return statement.payload();
  }

  /** Returns the key of a statement that must have one. */
  public static Key getKey(Statement statement) {
    Key key = statement.key();
    if (key == null) {
      throw new MalformedDataException(
          "statement at version=" + statement.version() + " has no key");
    }
    return key;
  }

  public static List<Key> getKeys(List<Statement> statements) {
    return statements.stream().map(Statements::getKey).toList();
  }
}
