package io.headwater.raft;

import java.util.List;

/**
 * The voters' states in an election that nobody won.
 *
 * @param silentNodeIds the voters that did not answer
 * @param recoveringNodeIds the voters that count toward no majority
 * @param majorityLost whether the logs of a majority have lost records
 */
public record ElectionFailure(
    List<Integer> silentNodeIds, List<Integer> recoveringNodeIds, boolean majorityLost) {}
