package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a promotion or, in a dry run, its forecast.
 *
 * @param refusal in a dry run, why the promotion would fail without {@code --force}; otherwise null
 * @param drain what this command did about the previous source; null in a status, in a dry run, and
 *     if the site was the source already
 * @param lossless whether the previous source has handed over all its writes
 * @param revocable whether no majority has promised the epoch yet, so that a promotion by a
 *     majority can still undo it
 * @param completeThrough the start of the previous source's window; null in a report that 0.1.0 has
 *     stored
 * @param lossWindow spans {@code windows}, except those of removed sites and earlier promotions;
 *     see also {@link #includeSilentMembers}
 * @param windows one for each known epoch that the new history cuts short or omits
 * @param unansweredSites the members that may know further epochs, or may have forgotten them with
 *     their disks
 * @param unfencedRemovedSites the sites that are not members, and have an open window or were
 *     silent at their removal
 */
public record PromotionReport(
    int epoch,
    String previousSource,
    boolean dryRun,
    @Nullable String refusal,
    @Nullable DrainResult drain,
    boolean lossless,
    boolean revocable,
    @Nullable Instant completeThrough,
    LossWindow lossWindow,
    List<EpochWindow> windows,
    List<String> unansweredSites,
    List<RemovedSite> unfencedRemovedSites,
    List<Partition> partitions) {

  /**
   * Every write acknowledged before {@code start} is present or superseded. Until {@code
   * sourceFenced}, another site may still acknowledge writes after {@code end}, and the return of
   * one of {@code unfencedRemovedSites} can move {@code start} back.
   */
  public record LossWindow(Instant start, Instant end, boolean sourceFenced) {}

  /**
   * The period, on the clock of {@code source}, in which that site may have acknowledged lost
   * writes of one epoch.
   *
   * @param end provisional unless {@code closed}
   * @param inherited whether an earlier promotion has reported it as closed
   */
  public record EpochWindow(
      int epoch,
      String epochId,
      String source,
      Instant start,
      Instant end,
      boolean closed,
      boolean inherited) {
    static EpochWindow convertWindow(ReplicationStatus.LossWindow window) {
      return new EpochWindow(
          Epochs.getNumber(window.epoch()),
          Epochs.formatEpoch(window.epoch()),
          window.sourceSite(),
          Instant.ofEpochMilli(window.startMillis()),
          Instant.ofEpochMilli(window.endMillis()),
          window.closed(),
          window.inherited());
    }

    EpochWindow mergeWith(EpochWindow other) {
      return new EpochWindow(
          epoch,
          epochId,
          source,
          start.isBefore(other.start) ? start : other.start,
          end.isAfter(other.end) ? end : other.end,
          closed && other.closed,
          inherited && other.inherited);
    }
  }

  /**
   * Writes that {@code site} has acknowledged from {@code start} on may be missing. The window has
   * no end, because the site may still accept writes.
   */
  public record RemovedSite(String site, Instant start) {}

  /** The loss window of one partition. */
  public record Partition(int partition, Instant start, Instant end, boolean sourceFenced) {}

  public PromotionReport {
    // A report that an earlier release has stored lacks these fields.
    windows = Objects.requireNonNullElse(windows, List.of());
    unansweredSites = Objects.requireNonNullElse(unansweredSites, List.of());
    unfencedRemovedSites = Objects.requireNonNullElse(unfencedRemovedSites, List.of());
  }

  /** Returns the report of the source with {@code epochs}; {@code promotions} are by partition. */
  public static PromotionReport combinePartitions(
      EpochState epochs, SortedMap<Integer, Promotion> promotions) {
    return createReport(
        epochs.promise(),
        /* dryRun= */ false,
        null,
        epochs.isRevocable(),
        listMemberNames(epochs.unansweredSites()),
        promotions);
  }

  /** Returns the report of a dry run; {@code forecasts} are by partition. */
  public static PromotionReport createForecast(
      long epoch,
      List<SiteMember> unanswered,
      @Nullable String refusal,
      SortedMap<Integer, Promotion> forecasts) {
    return createReport(
        epoch,
        /* dryRun= */ true,
        refusal,
        !Epochs.hasMajorityLevel(epoch),
        listMemberNames(unanswered),
        forecasts);
  }

  private static PromotionReport createReport(
      long epoch,
      boolean dryRun,
      @Nullable String refusal,
      boolean revocable,
      List<String> unansweredSites,
      SortedMap<Integer, Promotion> promotions) {
    boolean lossless = promotions.values().stream().allMatch(Promotion::lossless);
    boolean fenced = promotions.values().stream().allMatch(Promotion::sourceFenced);
    long endMillis =
        promotions.values().stream().mapToLong(Promotion::lossEndMillis).max().orElseThrow();
    boolean empty = lossless && fenced;

    List<Partition> partitions = new ArrayList<>();
    promotions.forEach(
        (partition, promotion) ->
            partitions.add(
                new Partition(
                    partition,
                    Instant.ofEpochMilli(empty ? endMillis : promotion.lossStartMillis()),
                    Instant.ofEpochMilli(empty ? endMillis : promotion.lossEndMillis()),
                    promotion.sourceFenced())));
    SortedMap<Long, EpochWindow> windowsByEpoch = new TreeMap<>();
    promotions.values().stream()
        .flatMap(promotion -> promotion.windows().stream())
        .forEach(
            window ->
                windowsByEpoch.merge(
                    window.epoch(), EpochWindow.convertWindow(window), EpochWindow::mergeWith));

    List<RemovedSite> removedSites = listRemovedSites(promotions.values());
    // A window that is inherited in only some partitions counts in all of them.
    List<EpochWindow> currentWindows =
        windowsByEpoch.values().stream()
            .filter(window -> !empty && !window.inherited())
            .filter(
                window ->
                    window.closed()
                        || removedSites.stream()
                            .noneMatch(removed -> removed.site().equals(window.source())))
            .toList();
    Instant start =
        Stream.concat(
                partitions.stream().map(Partition::start),
                currentWindows.stream().map(EpochWindow::start))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    Instant end =
        Stream.concat(
                partitions.stream().map(Partition::end),
                currentWindows.stream().map(EpochWindow::end))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return new PromotionReport(
        Epochs.getNumber(epoch),
        promotions.firstEntry().getValue().previousSource(),
        dryRun,
        refusal,
        null,
        lossless,
        revocable,
        Instant.ofEpochMilli(
            promotions.values().stream()
                .mapToLong(Promotion::completeThroughMillis)
                .min()
                .orElseThrow()),
        new LossWindow(start, end, fenced && removedSites.isEmpty()),
        List.copyOf(windowsByEpoch.values()),
        unansweredSites,
        removedSites,
        List.copyOf(partitions));
  }

  /** Like the other overload, at the source with {@code document} and {@code partitionStatuses}. */
  public PromotionReport includeSilentMembers(
      SiteMetadata document, Collection<ReplicationStatus> partitionStatuses) {
    List<SiteMember> unanswered = document.epochs().unansweredSites();
    Set<String> replacedSites =
        unanswered.stream()
            .filter(site -> site.isReplacedIn(document.membership()))
            .map(SiteMember::name)
            .collect(Collectors.toSet());
    return includeSilentMembers(
        document,
        unanswered.stream()
            .filter(
                site ->
                    replacedSites.contains(site.name())
                        ? !hasWindowThroughFork(site.name(), document.epochs())
                        : !isReturnedSource(site.name(), partitionStatuses))
            .toList(),
        site -> {
          long confirmedMillis =
              partitionStatuses.stream()
                  .flatMap(status -> status.sinks().stream())
                  .filter(sink -> sink.name().equals(site))
                  .mapToLong(sink -> sink.progress().completeThroughMillis())
                  .min()
                  .orElse(0);
          boolean mayBeFromNewDisks =
              replacedSites.contains(site) || confirmedMillis > lossWindow.end().toEpochMilli();
          return Math.max(
              mayBeFromNewDisks ? 0 : confirmedMillis,
              Objects.requireNonNullElse(document.getSinkSettings(site).lastContactMillis(), 0L));
        });
  }

  /**
   * Returns this report with a loss window that covers each of {@code unanswered} that has no open
   * window of its own. It may have been promoted by force since its last contact, so the window
   * starts no later than that. It stays open until the site is admitted with new disks; a removal
   * fences nothing. A site that was removed before the fork is listed in {@code
   * unfencedRemovedSites} instead, so that it widens no window while it is absent.
   *
   * @param contactMillis returns the time of a site's last contact, or 0 if it is unknown
   */
  public PromotionReport includeSilentMembers(
      SiteMetadata document, List<SiteMember> unanswered, ToLongFunction<String> contactMillis) {
    long startMillis = lossWindow.start().toEpochMilli();
    long endMillis = lossWindow.end().toEpochMilli();
    boolean fenced = lossWindow.sourceFenced();
    List<SiteMember> absentSites = new ArrayList<>();
    for (SiteMember site : unanswered) {
      if (windows.stream()
          .anyMatch(window -> !window.closed() && window.source().equals(site.name()))) {
        continue;
      }
      Long readmissionMillis = document.getSinkSettings(site.name()).readmissionMillis();
      Long unfencedSinceMillis = site.unfencedSinceMillis();
      if (unfencedSinceMillis != null && readmissionMillis == null) {
        absentSites.add(site);
      } else {
        long millis =
            unfencedSinceMillis != null
                ? unfencedSinceMillis
                : contactMillis.applyAsLong(site.name());
        startMillis =
            Math.min(
                startMillis,
                millis != 0 ? millis : document.epochs().findEarliestContactMillis(site));
      }
      if (readmissionMillis == null) {
        fenced = false;
      } else {
        endMillis = Math.max(endMillis, readmissionMillis);
      }
    }
    return new PromotionReport(
        epoch,
        previousSource,
        dryRun,
        refusal,
        drain,
        lossless,
        revocable,
        completeThrough,
        new LossWindow(Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis), fenced),
        windows,
        unansweredSites,
        addUnfencedSites(unfencedRemovedSites, absentSites),
        partitions);
  }

  /** Returns the names of those of {@code unanswered} that had not been removed. */
  private static List<String> listMemberNames(List<SiteMember> unanswered) {
    return unanswered.stream()
        .filter(site -> site.state() == SiteMember.State.MEMBER)
        .map(SiteMember::name)
        .toList();
  }

  /** Returns {@code removedSites} with those of {@code sites} that were removed while silent. */
  public static List<RemovedSite> addUnfencedSites(
      List<RemovedSite> removedSites, List<SiteMember> sites) {
    SortedMap<String, RemovedSite> sitesByName = new TreeMap<>();
    for (SiteMember site : sites) {
      Long sinceMillis = site.unfencedSinceMillis();
      if (sinceMillis != null) {
        sitesByName.put(
            site.name(), new RemovedSite(site.name(), Instant.ofEpochMilli(sinceMillis)));
      }
    }
    // An open window of a former source covers its later epochs too.
    removedSites.forEach(site -> sitesByName.put(site.site(), site));
    return List.copyOf(sitesByName.values());
  }

  /** Returns whether no later contact with another site can change this report. */
  public boolean isFinal() {
    return !revocable && (lossless || lossWindow.sourceFenced());
  }

  /** Returns whether {@code site} had an open window at this source's fork, which counts here. */
  private boolean hasWindowThroughFork(String site, EpochState epochs) {
    EpochRecord fork = epochs.findRecord(epochs.sourceSinceEpoch());
    return fork != null
        && windows.stream()
            .anyMatch(
                window ->
                    window.source().equals(site)
                        && !window.inherited()
                        && window.end().toEpochMilli() >= fork.startMillis());
  }

  /** Returns whether {@code site} is a former source whose handshakes have told all its epochs. */
  private boolean isReturnedSource(String site, Collection<ReplicationStatus> partitionStatuses) {
    return (site.equals(previousSource)
            || windows.stream()
                .anyMatch(window -> !window.inherited() && window.source().equals(site)))
        && partitionStatuses.stream()
            .allMatch(
                status ->
                    status.sinks().stream()
                        .anyMatch(
                            sink ->
                                sink.name().equals(site)
                                    && sink.progress().repairedFraction() > 0));
  }

  /** Returns the removed sites of {@code promotions} by name, each with its earliest start. */
  public static List<RemovedSite> listRemovedSites(Collection<Promotion> promotions) {
    SortedMap<String, Long> startMillisBySite = new TreeMap<>();
    for (Promotion promotion : promotions) {
      promotion
          .removedSiteStartMillis()
          .forEach((site, startMillis) -> startMillisBySite.merge(site, startMillis, Math::min));
    }
    return startMillisBySite.entrySet().stream()
        .map(site -> new RemovedSite(site.getKey(), Instant.ofEpochMilli(site.getValue())))
        .toList();
  }

  public PromotionReport withoutDetail() {
    return withDetail(null, List.of());
  }

  public PromotionReport withDetail(
      @Nullable DrainResult drainResult, List<Partition> partitionWindows) {
    return new PromotionReport(
        epoch,
        previousSource,
        dryRun,
        refusal,
        drainResult,
        lossless,
        revocable,
        completeThrough,
        lossWindow,
        windows,
        unansweredSites,
        unfencedRemovedSites,
        partitionWindows);
  }
}
