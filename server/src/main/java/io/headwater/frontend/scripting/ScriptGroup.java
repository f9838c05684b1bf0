package io.headwater.frontend.scripting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.frontend.pubsub.MessageBroker;
import io.headwater.record.Key;
import io.headwater.script.Script;
import io.headwater.script.ScriptCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The script calls of one request: a single call, or those of a transaction. A sink forwards them
 * with one {@link SubscriberCounts}. Thread-safe.
 */
public final class ScriptGroup {
  /** The bound on names in each transmission, apart from those that the calls name themselves. */
  private static final List<Integer> MAX_BYTES_BY_ATTEMPT = List.of(4 << 10, 4 << 10, 4 << 20);

  private final MessageBroker broker;
  private final List<ScriptCall> calls = new ArrayList<>(1);
  private final Set<Script> scripts = Collections.newSetFromMap(new IdentityHashMap<>(1));
  private final List<Key> requestedChannels = new ArrayList<>();

  /** The arguments that precede each command. Computed at their first use. */
  private @Nullable List<byte[]> forwardedPrefix;

  private long nonce;
  private int attemptIndex;

  public ScriptGroup(MessageBroker broker) {
    this.broker = broker;
  }

  public synchronized boolean containsScript(Script script) {
    return scripts.contains(script);
  }

  synchronized void addCall(ScriptCall call) {
    calls.add(call);
    scripts.add(call.script());
  }

  synchronized List<byte[]> getForwardedPrefix() {
    if (forwardedPrefix == null) {
      forwardedPrefix =
          broker.hasSubscribers()
              ? createPrefix(mentionsPublish() ? collectCounts() : SubscriberCounts.createUnknown())
              : List.of();
    }
    return forwardedPrefix;
  }

  /** See {@link io.headwater.command.Task#addMissingInput}. */
  synchronized boolean addMissingCounts(String error, boolean speculative) {
    // Only the first task of a batch may carry the largest list.
    int attemptCount = MAX_BYTES_BY_ATTEMPT.size() - (speculative ? 1 : 0);
    if (forwardedPrefix == null || forwardedPrefix.isEmpty() || attemptIndex + 1 >= attemptCount) {
      return false;
    }
    List<Key> channels = SubscriberCounts.parseRequest(error, nonce);
    if (channels == null) {
      return false;
    }
    requestedChannels.addAll(channels);
    attemptIndex++;
    forwardedPrefix = createPrefix(collectCounts());
    return true;
  }

  private SubscriberCounts collectCounts() {
    return SubscriberCounts.collectCounts(
        broker, calls, requestedChannels, MAX_BYTES_BY_ATTEMPT.get(attemptIndex));
  }

  private List<byte[]> createPrefix(SubscriberCounts counts) {
    nonce = counts.getNonce();
    return List.of(new byte[0], counts.encodeCounts());
  }

  private boolean mentionsPublish() {
    return Stream.concat(
            scripts.stream().map(Script::getSource),
            calls.stream()
                .flatMap(call -> call.arguments().stream())
                .filter(value -> value.length <= "spublish".length()))
        .anyMatch(
            text -> new String(text, ISO_8859_1).toLowerCase(Locale.ROOT).contains("publish"));
  }
}
