package io.headwater.script;

import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs scripts on the calling threads, in a pool of sandboxes. It uses no resources before the
 * first script. For {@code timeSliced}, see {@link io.headwater.keyspace.Keyspace#isTimeSliced}.
 * Thread-safe.
 */
public final class ScriptEngine implements AutoCloseable {
  private static final int MAX_IDLE_SANDBOXES = 2 * Runtime.getRuntime().availableProcessors();

  private final Set<Sandbox> sandboxes = ConcurrentHashMap.newKeySet();
  private final Deque<Sandbox> idleSandboxes = new ArrayDeque<>();
  private @Nullable ScheduledExecutorService timer;
  private boolean closed;

  /** Creating the first sandbox takes hundreds of milliseconds. */
  private volatile boolean libraryLinked;

  /** Throws {@link CommandException} unless {@code script} compiles. */
  public void compileScript(Script script, boolean timeSliced) {
    runInSandbox(timeSliced, sandbox -> sandbox.compileScript(script));
  }

  /**
   * Writes the result of {@code call} to {@code reply}.
   *
   * @throws CommandException if the script raises an error or exceeds a limit
   */
  public void runScript(
      ScriptCall call, CommandRunner commandRunner, ReplyWriter reply, boolean timeSliced) {
    runInSandbox(timeSliced, sandbox -> sandbox.runScript(call, commandRunner, reply));
  }

  /** Frees the idle sandboxes now, and the others when their scripts end. */
  @Override
  public synchronized void close() {
    closed = true;
    while (!idleSandboxes.isEmpty()) {
      closeSandbox(idleSandboxes.pop());
    }
  }

  private void runInSandbox(boolean timeSliced, Consumer<Sandbox> action) {
    Sandbox idleSandbox = pollIdleSandbox();
    if (idleSandbox == null && timeSliced && !libraryLinked) {
      throw new TimeSliceException();
    }
    Sandbox sandbox = idleSandbox != null ? idleSandbox : registerSandbox(new Sandbox());
    sandbox.watchdog.startTimer(timeSliced);
    try {
      WorkMeter.runWithAbortCheck(
          sandbox.interpreter::checkAbort,
          () -> sandbox.interpreter.runAttached(() -> action.accept(sandbox)));
    } finally {
      sandbox.watchdog.stopTimer();
      sandbox.clearExecution();
      if (!sandbox.isReusable() || !offerIdleSandbox(sandbox)) {
        closeSandbox(sandbox);
      }
    }
  }

  private synchronized @Nullable Sandbox pollIdleSandbox() {
    return idleSandboxes.pollFirst();
  }

  private synchronized boolean offerIdleSandbox(Sandbox sandbox) {
    return !closed
        && idleSandboxes.size() < MAX_IDLE_SANDBOXES
        && idleSandboxes.offerFirst(sandbox);
  }

  private synchronized Sandbox registerSandbox(Sandbox sandbox) {
    sandboxes.add(sandbox);
    libraryLinked = true;
    if (timer == null) {
      timer =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("script-watchdog").daemon().factory());
      var _ =
          timer.scheduleWithFixedDelay(
              () -> sandboxes.forEach(watched -> watched.watchdog.checkTimeout()),
              Watchdog.CHECK_INTERVAL_MILLIS,
              Watchdog.CHECK_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
    return sandbox;
  }

  private void closeSandbox(Sandbox sandbox) {
    sandbox.interpreter.closeState();
    synchronized (this) {
      sandboxes.remove(sandbox);
      if (closed && sandboxes.isEmpty() && timer != null) {
        timer.shutdown();
        timer = null;
      }
    }
  }
}
