package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * In the final phase every replica at every site returns the source's state of every key, and no
 * site has another key.
 */
final class Convergence implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.FinalPhase> phases = history.history().listEvents(Event.FinalPhase.class);
    findings.checkCondition(!phases.isEmpty(), "the history has no final phase");
    if (phases.isEmpty()) {
      return;
    }
    String source = history.timeline().getFinalSource();
    Set<String> presentKeys = new HashSet<>();
    for (KeyHistory key : history.keys()) {
      List<Operation> reads =
          key.listSuccessfulReads().stream()
              .filter(read -> read.startMicros() >= phases.getFirst().startMicros())
              .toList();
      if (key.getOperations().stream().anyMatch(Operation::mayHaveWritten)) {
        for (String site : history.history().header().sites()) {
          findings.checkCondition(
              reads.stream().anyMatch(read -> read.site().equals(site)),
              "%s has no final read of %s",
              site,
              key.getOperations().getFirst().key());
        }
      }
      reads.stream()
          .filter(read -> read.site().equals(source))
          .findFirst()
          .ifPresent(
              expected -> {
                reads.forEach(
                    read ->
                        findings.checkCondition(
                            read.result().equals(expected.result()),
                            "%s differs from %s",
                            read,
                            expected));
                if (!expected.result().isEmpty()) {
                  presentKeys.addAll(KeyKind.listStoredKeys(expected.key()));
                }
              });
    }
    // A scan can miss a partition whose leader changes, so only the reads prove presence.
    for (Event.KeyListing listing : history.history().listEvents(Event.KeyListing.class)) {
      listing
          .keys()
          .forEach(
              key ->
                  findings.checkCondition(
                      presentKeys.contains(key),
                      "SCAN at %s returns %s, which the source does not have",
                      listing.site(),
                      key));
    }
  }
}
