package io.headwater.frontend.scripting;

import io.headwater.command.CommandTable;
import io.headwater.frontend.blocking.KeyWaiters;
import io.headwater.frontend.pubsub.MessageBroker;
import io.headwater.runtime.Clock;
import io.headwater.script.ScriptCache;
import io.headwater.script.ScriptEngine;
import java.util.function.Supplier;

/**
 * What the scripts of a node share. {@code commands} is not called before the table is complete.
 */
public record ScriptContext(
    ScriptEngine engine,
    ScriptCache cache,
    MessageBroker broker,
    KeyWaiters keyWaiters,
    Supplier<CommandTable> commands,
    Clock clock) {}
