package io.headwater.frontend.scripting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.StagedKeyspace;
import io.headwater.command.Task;
import io.headwater.frontend.pubsub.PubSubCommands;
import io.headwater.frontend.pubsub.Publication;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.script.Script;
import io.headwater.script.ScriptCall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of a script. Its commands may access any key in the slot of {@code keys}. */
public final class ScriptTask implements Task {

  private final ScriptContext context;
  private final ScriptCall call;
  private final List<Key> keys;
  private final int slot;
  private final boolean write;
  private final Set<Key> awaitedWrittenKeys = new LinkedHashSet<>();

  /** The result of every {@code TIME} of the current run, as in Valkey. */
  private Instant startTime = Instant.EPOCH;

  /** At the source, the subscribers of the node that forwarded this call; otherwise null. */
  private @Nullable SubscriberCounts forwardedCounts;

  /** The channels of the current run that {@link #forwardedCounts} lacks. */
  private final Set<Key> uncountedChannels = new LinkedHashSet<>();

  /** The calls with which this one is forwarded; null until needed outside a transaction. */
  private @Nullable ScriptGroup group;

  ScriptTask(ScriptContext context, ScriptCall call, List<Key> keys, boolean write) {
    this.context = context;
    this.call = call;
    this.keys = keys;
    this.write = write;
    slot = Invocation.computeCommonSlot(keys, Invocation.NO_SLOT);
  }

  void setForwardedCounts(SubscriberCounts counts) {
    forwardedCounts = counts;
  }

  public Script getScript() {
    return call.script();
  }

  public synchronized void joinGroup(ScriptGroup newGroup) {
    group = newGroup;
    newGroup.addCall(call);
  }

  private synchronized ScriptGroup getGroup() {
    if (group == null) {
      group = new ScriptGroup(context.broker());
      group.addCall(call);
    }
    return group;
  }

  @Override
  public boolean hasArguments() {
    return true;
  }

  /** Returns the request for {@link ForwardedTaskFactory}, with the script's source. */
  @Override
  public Arguments getArguments() {
    List<byte[]> values = new ArrayList<>(getGroup().getForwardedPrefix());
    values.add((write ? "eval" : "eval_ro").getBytes(ISO_8859_1));
    values.add(call.script().getSource());
    values.add(Integer.toString(keys.size()).getBytes(ISO_8859_1));
    values.addAll(call.keys());
    values.addAll(call.arguments());
    return new Arguments(values.toArray(byte[][]::new));
  }

  @Override
  public boolean addMissingInput(String error, boolean speculative) {
    return getGroup().addMissingCounts(error, speculative);
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public List<Key> getSignalledKeys() {
    return awaitedWrittenKeys.isEmpty()
        ? keys
        : Stream.concat(keys.stream(), awaitedWrittenKeys.stream()).toList();
  }

  @Override
  public boolean isWrite() {
    return write;
  }

  @Override
  public boolean containsScript() {
    return true;
  }

  @Override
  public void runTask(Keyspace keyspace, ReplyWriter reply) {
    startTime = context.clock().getWallTime();
    var carrier = new ReplyWriter(reply.isResp3());
    uncountedChannels.clear();
    try {
      context
          .engine()
          .runScript(
              call,
              (arguments, result) -> runCommand(keyspace, arguments, carrier, result),
              reply,
              keyspace.isTimeSliced());
    } finally {
      // A wrong count may also have caused an error.
      if (forwardedCounts != null) {
        forwardedCounts.addRequestedChannels(uncountedChannels);
      }
    }
    carrier.getPublications().forEach(reply::addPublication);
  }

  @Override
  public void requireInput() {
    if (forwardedCounts != null && !uncountedChannels.isEmpty()) {
      throw forwardedCounts.createRequest();
    }
  }

  private void runCommand(
      Keyspace keyspace, Arguments arguments, ReplyWriter carrier, ReplyWriter reply) {
    StagedKeyspace changes = null;
    try {
      changes = evaluateCommand(keyspace, arguments, carrier, reply);
    } catch (CommandException error) {
      error.failStep(reply);
    }
    if (changes != null) {
      // This fails halfway at the limit on a script's writes, so the script must not catch it.
      changes.commitChanges();
    }
  }

  private @Nullable StagedKeyspace evaluateCommand(
      Keyspace keyspace, Arguments arguments, ReplyWriter carrier, ReplyWriter reply) {
    Command command = context.commands().get().resolveCommand(arguments);
    if (PubSubCommands.isPublishCommand(command)) {
      if (forwardedCounts == null) {
        context.broker().deferMessage(arguments, carrier, reply);
      } else {
        Publication publication = Publication.attachMessage(arguments, carrier);
        OptionalInt receiverCount = forwardedCounts.countReceivers(publication, call);
        if (receiverCount.isEmpty()) {
          // The run continues, so that one request names all channels.
          uncountedChannels.add(publication.channel());
        }
        reply.writeInteger(receiverCount.orElse(0));
      }
      return null;
    }
    if (!command.isDataCommand()) {
      runServerCommand(command.name(), arguments, reply);
      return null;
    }
    Invocation invocation = new Invocation(command, arguments);
    if (invocation.isWrite() && !write) {
      throw new CommandException("ERR Write commands are not allowed from read-only scripts.");
    }
    int commandSlot = Invocation.computeCommonSlot(invocation.getKeys(), Invocation.NO_SLOT);
    if (commandSlot == Invocation.NO_SLOT) {
      invocation.evaluateWithoutKeys(reply);
      return null;
    }
    if (commandSlot != slot) {
      throw new CommandException(
          "ERR Script attempted to access a key in slot %d, but %s"
              .formatted(
                  commandSlot, keys.isEmpty() ? "has no KEYS" : "its KEYS are in slot " + slot));
    }
    for (Key key : invocation.getKeys()) {
      // A client that blocks later makes its first attempt after this script.
      if (invocation.isWrite() && context.keyWaiters().hasWaiter(key)) {
        awaitedWrittenKeys.add(key);
      }
    }
    return invocation.evaluateStep(keyspace, reply);
  }

  private void runServerCommand(String name, Arguments arguments, ReplyWriter reply) {
    switch (name) {
      case "time" -> reply.writeTime(startTime);
      case "echo" -> reply.writeBulk(arguments.getBytes(1));
      default ->
          throw new CommandException("ERR Command '" + name + "' is not allowed from script");
    }
  }
}
