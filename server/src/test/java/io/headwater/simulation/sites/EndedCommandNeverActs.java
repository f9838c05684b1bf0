package io.headwater.simulation.sites;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.record.Epochs;
import io.headwater.replication.state.SiteDirective.RemoteSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A site's metadata names a new source, or pauses, resumes or resets a sink, only while a command
 * for that runs. A command with an unknown outcome may act until its lease ends, unless a later
 * command has succeeded in setting the opposite.
 */
final class EndedCommandNeverActs {
  enum Action {
    PROMOTE,
    PAUSE,
    RESUME,
    RESET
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
      outcomeUnknown =
          OperationException.unwrapFailure(failure) instanceof OperationException exception
              && exception.getKind() == OperationException.Kind.UNAVAILABLE;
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
          (action == Action.PAUSE && later.action == Action.RESUME)
              || (action == Action.RESUME && later.action == Action.PAUSE);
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

  private final RunLog log;
  private final List<Command> commands = new ArrayList<>();
  private final Map<Long, SiteMetadata> documentsBySiteId = new HashMap<>();
  private final List<Long> epochs = new ArrayList<>();

  EndedCommandNeverActs(RunLog log) {
    this.log = log;
  }

  Command recordSubmission(Site site, Action action, Site target) {
    commands.add(new Command(site, action, target.name));
    return commands.getLast();
  }

  /** A node of {@code site} has applied {@code document}. */
  void checkDocument(Site site, SiteMetadata document) {
    SiteMetadata previous = documentsBySiteId.getOrDefault(document.siteId(), document);
    if (previous.revision() > document.revision()) {
      return;
    }
    documentsBySiteId.put(document.siteId(), document);
    if (epochs.stream().noneMatch(epoch -> Epochs.hasSameIdentifier(epoch, document.epoch()))) {
      epochs.add(document.epoch());
      if (Epochs.getNumber(document.epoch()) > 1) {
        checkAction(site, Action.PROMOTE, document.sourceSite());
      }
    }
    // A change of source or of a site's membership ends its pause.
    if (!previous.sourceSite().equals(document.sourceSite())
        || !previous.sites().equals(document.sites())) {
      return;
    }
    for (RemoteSite before : previous.remoteSites()) {
      document.remoteSites().stream()
          .filter(after -> after.name().equals(before.name()))
          .forEach(after -> checkSettings(site, before, after));
    }
  }

  private void checkSettings(Site site, RemoteSite before, RemoteSite after) {
    if (before.paused() != after.paused()) {
      checkAction(site, after.paused() ? Action.PAUSE : Action.RESUME, after.name());
    }
    if (before.resetId() < after.resetId()) {
      checkAction(site, Action.RESET, after.name());
    }
  }

  private void checkAction(Site site, Action action, String targetName) {
    log.countEvent("effects of commands checked");
    if (commands.stream()
        .filter(command -> command.action == action && command.targetName.equals(targetName))
        .filter(command -> action == Action.PROMOTE || command.site.equals(site))
        .noneMatch(command -> command.mayActAt(site))) {
      log.reportViolation(
          EndedCommandNeverActs.class,
          "%s applied action=%s for %s without a running command"
              .formatted(site, action, targetName));
    }
  }
}
