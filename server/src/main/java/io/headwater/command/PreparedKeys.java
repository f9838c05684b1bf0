package io.headwater.command;

import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a large request and their slot, computed off the event loop that handles it
 * (journal/bugs/493-read-of-many-keys.md). See {@link Arguments#prepareKeys}.
 */
final class PreparedKeys extends AbstractList<Key> implements RandomAccess {
  final KeyPositions positions;
  private @Nullable List<Key> keys;
  private int commonSlot;

  /** Why {@link #keys} is null, or else why they have no common slot. */
  private @Nullable CommandException error;

  PreparedKeys(KeyPositions positions, Arguments arguments) {
    this.positions = positions;
    try {
      keys = positions.extractKeys(arguments);
      commonSlot = Invocation.computeCommonSlot(keys, Invocation.NO_SLOT);
    } catch (CommandException exception) {
      error = exception;
    }
  }

  /** Returns this list, or throws like {@link KeyPositions#extractKeys}. */
  List<Key> requireValidKeys() {
    if (keys == null && error != null) {
      throw error;
    }
    return this;
  }

  /** Throws like {@link Invocation#computeCommonSlot}. */
  int getCommonSlot() {
    if (error != null) {
      throw error;
    }
    return commonSlot;
  }

  @Override
  public Key get(int index) {
    return Objects.requireNonNull(keys).get(index);
  }

  @Override
  public int size() {
    return Objects.requireNonNull(keys).size();
  }
}
