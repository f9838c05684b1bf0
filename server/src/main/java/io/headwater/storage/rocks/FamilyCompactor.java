package io.headwater.storage.rocks;

import io.headwater.storage.rocks.CompactionJob.Scope;
import io.headwater.storage.rocks.CompactionPicker.Plan;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The due, running and requested jobs of one tiered family. It does no I/O. Not thread-safe.
 *
 * <p>A request first moves level 0 to the slot groups, and then fully merges each of those once.
 */
final class FamilyCompactor {
  /** The number of values of a row key's first byte. */
  private static final int MAX_GROUP_COUNT = 256;

  private final CompactionPolicy policy;

  /** For each running job, whether it counts toward the request. */
  private final Map<Scope, Boolean> runningJobs = new HashMap<>();

  private final BitSet requestedGroups = new BitSet();
  private boolean level0Requested;
  private Plan plan = Plan.EMPTY;

  FamilyCompactor(CompactionPolicy policy) {
    this.policy = policy;
  }

  /** Replaces the plan. {@code files} is in the order of {@link TableFile#listFiles}. */
  void updatePlan(List<TableFile> files) {
    if (level0Requested && (files.isEmpty() || files.getFirst().level() > 0)) {
      requestGroups();
    }
    plan = CompactionPicker.pickJobs(policy, files, this::isRequested);
    if (plan.jobs().stream().noneMatch(job -> isRequested(job.scope()))) {
      requestedGroups.clear();
    }
  }

  /** Returns the due job with the highest priority that fits and no running job excludes. */
  @Nullable CompactionJob findNextJob(Predicate<CompactionJob> hasSpace) {
    return plan.jobs().stream()
        .filter(hasSpace)
        .filter(job -> runningJobs.keySet().stream().noneMatch(job.scope()::overlaps))
        .max(Comparator.comparingDouble(CompactionJob::priority))
        .orElse(null);
  }

  void startJob(CompactionJob job) {
    runningJobs.put(job.scope(), job.full() && isRequested(job.scope()));
  }

  /** Call {@link #updatePlan} next, because the plan names files that {@code job} has replaced. */
  void finishJob(CompactionJob job) {
    Scope scope = job.scope();
    if (Boolean.TRUE.equals(runningJobs.remove(scope))) {
      if (scope.equals(Scope.LEVEL_0)) {
        requestGroups();
      } else {
        requestedGroups.clear(scope.firstGroup(), scope.lastGroup() + 1);
      }
    }
  }

  /** Requires that {@link #hasRequest} is false. Call {@link #updatePlan} next. */
  void requestFullMerge() {
    level0Requested = true;
  }

  boolean hasRequest() {
    return level0Requested || !requestedGroups.isEmpty();
  }

  CompactionBacklog getBacklog() {
    return new CompactionBacklog(
        plan.pressure(), plan.jobs().stream().mapToLong(CompactionJob::getInputBytes).sum());
  }

  private void requestGroups() {
    level0Requested = false;
    requestedGroups.set(0, MAX_GROUP_COUNT);
  }

  private boolean isRequested(Scope scope) {
    return scope.equals(Scope.LEVEL_0)
        ? level0Requested
        : !requestedGroups.get(scope.firstGroup(), scope.lastGroup() + 1).isEmpty();
  }
}
