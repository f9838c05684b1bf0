package io.headwater.command;

import io.headwater.collection.SizeLimitException;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.util.List;

/** A data command with its arguments. */
public final class Invocation implements Task {
  /** The slot of a task without keys. */
  public static final int NO_SLOT = -1;

  private final Command command;
  private final Arguments arguments;
  private final List<Key> keys;

  /**
   * Binds {@code command} to {@code arguments}, whose count must match its arity.
   *
   * @throws CommandException if a key is too long
   */
  public Invocation(Command command, Arguments arguments) {
    this.command = command;
    this.arguments = arguments;
    this.keys = command.keys().extractKeys(arguments);
  }

  /**
   * Returns the slot of {@code keys}, or {@code requiredSlot} if there are none.
   *
   * @param requiredSlot the slot that all keys must have, or {@link #NO_SLOT}
   * @throws CommandException if the slots differ
   */
  public static int computeCommonSlot(List<Key> keys, int requiredSlot) {
    if (keys instanceof PreparedKeys prepared && requiredSlot == NO_SLOT) {
      return prepared.getCommonSlot();
    }
    int commonSlot = requiredSlot;
    for (int index = 0; index < keys.size(); index++) {
      int slot = Slots.computeSlot(keys.get(index).getBytes());
      if (commonSlot != NO_SLOT && slot != commonSlot) {
        throw CommandException.createCrossSlotError();
      }
      commonSlot = slot;
    }
    return commonSlot;
  }

  @Override
  public Arguments getArguments() {
    return arguments;
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public boolean isWrite() {
    return command.access() == Command.Access.WRITE;
  }

  @Override
  public boolean readsRecords() {
    return !(command.handler() instanceof DataHandler.Deletion);
  }

  @Override
  public void runTask(Keyspace keyspace, ReplyWriter reply) {
    try {
      ((DataHandler) command.handler())
          .runCommand(new Call(command.name(), arguments, keys, keyspace, reply));
    } catch (SizeLimitException error) {
      throw CommandException.createLimitError(error.getReply());
    }
  }
}
