package io.headwater.raft;

import java.util.List;

/** The node identifiers of a group's replicas, each list in ascending order. */
public record Membership(List<Integer> voters, List<Integer> learners) {}
