package io.headwater.bench.recording;

import io.headwater.client.Reply;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the load generator observed. Mutable and confined to one thread at a time.
 *
 * @param schedulingDelays how late the generator itself issued requests, once per timer tick
 * @param failedAttempts attempts that got an error or no reply; writes are then retried
 * @param unknownOutcomes the failed attempts that may have run, so a client cannot simply retry
 * @param mismatches keys that differed in the final comparison
 * @param sites the source first
 * @param leaders in a run with a fault, by the address to which a request was first sent
 */
public record LoadRecording(
    LatencySeries writeLatencies,
    LatencySeries schedulingDelays,
    TimeSeries acknowledgedWrites,
    ErrorLog failedAttempts,
    ErrorLog unknownOutcomes,
    ErrorLog wrongAnswers,
    ErrorLog mismatches,
    List<Site> sites,
    SortedMap<String, Leader> leaders) {
  /** The requests for one node of the source. */
  public record Leader(LatencySeries readLatencies, LatencySeries writeLatencies) {}

  /**
   * The observations at one site. The lag series are empty for the source.
   *
   * @param lagMillis the age of the oldest sampled write that had not been read there yet
   * @param provenLagMillis at the start of each bucket, the age of the oldest write that a read
   *     sent within the bucket found missing
   */
  public record Site(
      String name, LatencySeries readLatencies, TimeSeries lagMillis, TimeSeries provenLagMillis) {}

  public static LoadRecording createEmpty(List<String> siteNames) {
    return new LoadRecording(
        new LatencySeries(),
        new LatencySeries(),
        new TimeSeries(),
        new ErrorLog(),
        new ErrorLog(),
        new ErrorLog(),
        new ErrorLog(),
        siteNames.stream()
            .map(name -> new Site(name, new LatencySeries(), new TimeSeries(), new TimeSeries()))
            .toList(),
        new TreeMap<>());
  }

  public Leader getLeader(String address) {
    return leaders.computeIfAbsent(
        address, _ -> new Leader(new LatencySeries(), new LatencySeries()));
  }

  /** Records an unsuccessful {@code reply} to the request with {@code description}. */
  public void recordFailedAttempt(String description, Reply reply) {
    String message = description + ": " + reply.error();
    failedAttempts.recordError(message);
    if (reply.outcome() == Reply.Outcome.UNKNOWN) {
      unknownOutcomes.recordError(message);
    }
  }

  public List<String> listSiteNames() {
    return sites.stream().map(Site::name).toList();
  }

  public List<Site> listSinks() {
    return sites.subList(1, sites.size());
  }

  /** Returns the lag of the worst sink. */
  public TimeSeries computeWorstLag() {
    var worstLag = new TimeSeries();
    listSinks().forEach(sink -> worstLag.mergeFrom(sink.lagMillis, Math::max));
    return worstLag;
  }

  /** Adds the observations of other streams of the same run. */
  public void mergeFrom(LoadRecording other) {
    writeLatencies.mergeFrom(other.writeLatencies);
    schedulingDelays.mergeFrom(other.schedulingDelays);
    acknowledgedWrites.mergeFrom(other.acknowledgedWrites, Long::sum);
    failedAttempts.mergeFrom(other.failedAttempts);
    unknownOutcomes.mergeFrom(other.unknownOutcomes);
    other.leaders.forEach(
        (address, leader) -> {
          getLeader(address).readLatencies.mergeFrom(leader.readLatencies);
          getLeader(address).writeLatencies.mergeFrom(leader.writeLatencies);
        });
    wrongAnswers.mergeFrom(other.wrongAnswers);
    mismatches.mergeFrom(other.mismatches);
    for (int index = 0; index < sites.size(); index++) {
      Site site = sites.get(index);
      Site otherSite = other.sites.get(index);
      site.readLatencies.mergeFrom(otherSite.readLatencies);
      site.lagMillis.mergeFrom(otherSite.lagMillis, Math::max);
      site.provenLagMillis.mergeFrom(otherSite.provenLagMillis, Math::max);
    }
  }
}
