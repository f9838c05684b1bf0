package io.headwater.simulation.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Each {@link Action} takes effect only while a command for it runs. A command with an unknown
 * outcome may act until its lease ends, unless a later command has succeeded in setting the
 * opposite.
 */
final class EndedCommandNeverActs {
  enum Action {
    PROMOTE,
    PAUSE,
    RESUME,
    RESET,
    ADD_SINK,
    REMOVE_SINK,
    ADD_NODE,
    REMOVE_NODE,
    APPLY_LOST_WRITES
  }

  /** One command for {@code targetName}, which an operator has submitted at {@code site}. */
  final class Command {
    private final Site site;
    private final Action action;
    private final String targetName;
    private final long startNanos = log.getNanoTime();
    private long endNanos = Long.MAX_VALUE;
    private boolean succeeded;
    private boolean outcomeUnknown;

    private Command(Site site, Action action, String targetName) {
      this.site = site;
      this.action = action;
      this.targetName = targetName;
    }

    /** {@code failure} is null after a success. */
    void recordResult(Throwable failure) {
      endNanos = log.getNanoTime();
      succeeded = failure == null;
      // A failed `lost-writes apply` may lack the reply to its last page.
      outcomeUnknown =
          OperationException.unwrapFailure(failure) instanceof OperationException exception
              && (exception.getKind() == OperationException.Kind.UNAVAILABLE
                  || action == Action.APPLY_LOST_WRITES);
    }

    void recordCrash() {
      if (endNanos == Long.MAX_VALUE) {
        endNanos = log.getNanoTime();
        outcomeUnknown = true;
      }
    }

    /** A fault at {@code decidingSite} can delay an entry that was proposed within the lease. */
    private boolean mayActAt(Site decidingSite) {
      long leaseStartNanos = log.getNanoTime() - MAX_DELAY.toNanos();
      return endNanos == Long.MAX_VALUE
          || (outcomeUnknown
              && (endNanos > leaseStartNanos || decidingSite.hadFaultSince(leaseStartNanos))
              && commands.stream().noneMatch(this::isRevokedBy));
    }

    private boolean isRevokedBy(Command later) {
      boolean opposite =
          switch (action) {
            case PAUSE -> later.action == Action.RESUME;
            case RESUME -> later.action == Action.PAUSE;
            case ADD_SINK -> later.action == Action.REMOVE_SINK;
            case REMOVE_SINK -> later.action == Action.ADD_SINK;
            case ADD_NODE -> later.action == Action.REMOVE_NODE;
            case REMOVE_NODE -> later.action == Action.ADD_NODE;
            case PROMOTE, RESET, APPLY_LOST_WRITES -> false;
          };
      return opposite
          && later.succeeded
          && later.startNanos >= endNanos
          && later.site.equals(site)
          && later.targetName.equals(targetName);
    }
  }

  /** The longest lease, and one second for the commit. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(6);

  /** Set by runs in which {@link Operator} submits all such commands. */
  boolean enabled;

  /**
   * Set by runs with synchronous keys, in which {@code sink remove} pauses its sink, and resumes it
   * on a refusal.
   */
  boolean removalPauses;

  private final RunLog log;
  private final List<Command> commands = new ArrayList<>();
  private final Map<Long, SiteMetadata> documentsBySiteId = new HashMap<>();
  private final Set<Long> candidacyEpochs = new HashSet<>();
  private final Set<Map.Entry<String, Long>> additions = new HashSet<>();
  private final Set<Map.Entry<String, Version>> removals = new HashSet<>();

  EndedCommandNeverActs(RunLog log) {
    this.log = log;
  }

  Command recordSubmission(Site site, Action action, String targetName) {
    commands.add(new Command(site, action, targetName));
    return commands.getLast();
  }

  /** A node of {@code site} has applied {@code document}. */
  void checkDocument(Site site, SiteMetadata document) {
    SiteMetadata previous = documentsBySiteId.getOrDefault(document.siteId(), document);
    if (site.rollbackNanos >= 0) {
      // This only records the changes, so that the sites that copy them are not checked for them.
      checkSinks(site, document);
      checkCandidacy(site, document, document);
      return;
    }
    if (previous.revision() > document.revision()) {
      return;
    }
    documentsBySiteId.put(document.siteId(), document);
    checkSinks(site, document);
    checkNodes(site, previous, document);
    checkCandidacy(site, previous, document);
    // A change of source, or the removal of a site, ends its pause.
    for (String sink : document.listRemoteSites()) {
      if (previous.sourceSite().equals(document.sourceSite())) {
        checkSettings(site, previous.getSinkSettings(sink), document.getSinkSettings(sink));
      }
    }
  }

  /** {@code source} has repeated a lost write of one of {@code formerSourceNames}. */
  void checkRepeatedWrite(Site source, List<String> formerSourceNames) {
    if (enabled) {
      checkAction(source, Action.APPLY_LOST_WRITES, formerSourceNames.toArray(String[]::new));
    }
  }

  /**
   * A stored candidacy is the effect of a promotion. A source also starts one by itself, to raise
   * its epoch or because its successor has withdrawn, and so does a sink whose failover is due.
   */
  private void checkCandidacy(Site site, SiteMetadata previous, SiteMetadata document) {
    Candidacy candidacy = document.epochs().candidacy();
    if (candidacy != null
        && candidacyEpochs.add(candidacy.getEpoch())
        && candidacy.kind() != Candidacy.Kind.RAISE
        && !(candidacy.kind() == Candidacy.Kind.AUTOMATIC && previous.isFailoverDue())
        && !previous.epochs().shouldResumeSource(site.name)) {
      checkAction(site, Action.PROMOTE, site.name);
    }
  }

  /**
   * Checks each change at the first site that applies it. A fork renumbers those of an empty site.
   */
  private void checkSinks(Site site, SiteMetadata document) {
    for (SiteEntry entry : document.sites()) {
      boolean renumbered =
          additions.stream()
              .anyMatch(
                  addition ->
                      addition.getKey().equals(entry.name())
                          && addition.getValue()
                              < SiteEntry.computeNextVersion(0, Epochs.getHighestEpoch(1))
                          && SiteEntry.computeNextVersion(addition.getValue(), document.epoch())
                              == entry.version());
      if (entry.version() > 0
          && additions.add(Map.entry(entry.name(), entry.version()))
          && !renumbered) {
        checkAction(site, Action.ADD_SINK, entry.name());
      }
    }
    for (SiteMember member : document.membership().sites()) {
      if (member.state() == SiteMember.State.REMOVED
          && removals.add(Map.entry(member.name(), member.changeRevision()))) {
        checkAction(site, Action.REMOVE_SINK, member.name());
      }
    }
  }

  private void checkNodes(Site site, SiteMetadata previous, SiteMetadata document) {
    for (Member member : document.members()) {
      Member before =
          previous.layout().findNode(node -> node.nodeId() == member.nodeId()).orElse(null);
      if (before == null || (isLeaving(before) && !isLeaving(member))) {
        checkAction(site, Action.ADD_NODE, member.name());
      } else if (isLeaving(member)
          && !isLeaving(before)
          && !hasReplacementJoined(previous, document, member)) {
        checkAction(site, Action.REMOVE_NODE, member.name());
      }
    }
  }

  /**
   * Returns whether a replacement of {@code member} has stopped joining between {@code previous}
   * and {@code document}. The same revision removes that node if its own replacement has joined.
   */
  private static boolean hasReplacementJoined(
      SiteMetadata previous, SiteMetadata document, Member member) {
    return Stream.concat(previous.members().stream(), document.members().stream())
        .filter(other -> other.replacedNodeId() == member.nodeId())
        .map(Member::nodeId)
        .anyMatch(nodeId -> !hasJoined(previous, nodeId) && hasJoined(document, nodeId));
  }

  private static boolean hasJoined(SiteMetadata document, int nodeId) {
    return document.layout().isRemoved(nodeId)
        || document.members().stream()
            .anyMatch(
                member -> member.nodeId() == nodeId && member.state() != Member.State.JOINING);
  }

  private static boolean isLeaving(Member member) {
    return member.state() == Member.State.LEAVING;
  }

  private void checkSettings(Site site, SinkSettings before, SinkSettings after) {
    if (before.paused() != after.paused()) {
      checkAction(site, after.paused() ? Action.PAUSE : Action.RESUME, after.name());
    }
    if (before.getResetId(Long.MAX_VALUE) < after.getResetId(Long.MAX_VALUE)
        || before.approval().compareTo(after.approval()) < 0) {
      checkAction(site, Action.RESET, after.name());
    }
  }

  private void checkAction(Site site, Action action, String... targetNames) {
    if (site.rollbackNanos >= 0 && action != Action.APPLY_LOST_WRITES) {
      // Older disks undo commands, and the site then repeats them or learns them again.
      return;
    }
    List<String> targets = List.of(targetNames);
    boolean actsRemotely = action == Action.PROMOTE || action == Action.APPLY_LOST_WRITES;
    log.countEvent("effects of commands checked");
    if (commands.stream()
        .filter(command -> includesAction(command, action) && targets.contains(command.targetName))
        .filter(command -> actsRemotely || command.site.equals(site))
        .noneMatch(command -> command.mayActAt(site))) {
      log.reportViolation(
          EndedCommandNeverActs.class,
          "%s applied action=%s for %s without a running command"
              .formatted(site, action, String.join(" or ", targets)));
    }
  }

  private boolean includesAction(Command command, Action action) {
    return command.action == action
        || (removalPauses
            && command.action == Action.REMOVE_SINK
            && (action == Action.PAUSE || action == Action.RESUME));
  }
}
