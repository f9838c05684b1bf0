package io.headwater.replication.takeover;

import io.headwater.record.Key;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * What a sink has shown for one key.
 *
 * @param origin {@link Version#ZERO} if the sink only knows that the key was absent at {@code
 *     version}
 * @param record null for a delete
 * @param lost whether it is a lost write. It may have replaced part of a transaction, so it is
 *     adopted if other changes of its slot are, and otherwise only if it is {@code required}.
 * @param lostRow if that write has kept an older value, the row that is adopted with it
 * @param required whether that write has replaced a change that the source lacks; see {@link
 *     ReplacedChanges}
 */
record OfferedChange(
    Key key,
    Version version,
    Version origin,
    byte @Nullable [] record,
    boolean lost,
    @Nullable ReplayableRow lostRow,
    boolean required) {
  OfferedChange(Key key, Version version, Version origin, byte @Nullable [] record, boolean lost) {
    this(key, version, origin, record, lost, null, false);
  }

  /** Returns where the change was first made or, for an absence, observed. */
  Version getFirstVersion() {
    return origin.equals(Version.ZERO) ? version : origin;
  }
}
