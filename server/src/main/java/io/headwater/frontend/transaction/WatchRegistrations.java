package io.headwater.frontend.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The results of {@link io.headwater.keyspace.KeyValueService#registerWatch} for one connection.
 * Each runs once: when its transaction ends, or when the connection closes.
 */
final class WatchRegistrations {
  private final Set<List<Runnable>> submittedGroups =
      Collections.newSetFromMap(new IdentityHashMap<>(0));
  private List<Runnable> currentGroup = new ArrayList<>();

  void addRegistration(Runnable canceller) {
    currentGroup.add(canceller);
  }

  /** Keeps the current registrations for a submitted transaction, until the result runs. */
  Runnable detachCurrentGroup() {
    List<Runnable> group = currentGroup;
    currentGroup = new ArrayList<>();
    submittedGroups.add(group);
    return () -> {
      submittedGroups.remove(group);
      cancelGroup(group);
    };
  }

  void cancelCurrentGroup() {
    cancelGroup(currentGroup);
  }

  void cancelAllGroups() {
    cancelCurrentGroup();
    submittedGroups.forEach(WatchRegistrations::cancelGroup);
  }

  private static void cancelGroup(List<Runnable> group) {
    group.forEach(Runnable::run);
    group.clear();
  }
}
