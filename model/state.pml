/* Bounds, state variables, and the functions on positions and histories. */

#ifndef SITE_COUNT
#define SITE_COUNT 3
#endif
#ifndef GROUP_COUNT /* 1: both keys share a slot group. 2: each key has its own. */
#define GROUP_COUNT 1
#endif
#ifndef PARTITION_COUNT /* 2, with GROUP_COUNT=2: each group is a partition, which forks by itself. */
#define PARTITION_COUNT 1
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#ifndef MAX_PROMOTIONS
#define MAX_PROMOTIONS 2
#endif
#ifndef MAX_RECOVERIES /* Automatic promotions of a former source whose successor has failed */
#define MAX_RECOVERIES 1
#endif
#ifndef MAX_ROLLBACKS /* 0 or 1: a source returns to older disks. */
#define MAX_ROLLBACKS 0
#endif
#ifndef MAX_FORCED
#define MAX_FORCED 0
#endif
#ifndef MAX_PURGES
#define MAX_PURGES 0
#endif
#ifndef MAX_PARTIAL_REPAIRS
#define MAX_PARTIAL_REPAIRS 0
#endif
#ifndef MAX_MEMBERSHIP_CHANGES
#define MAX_MEMBERSHIP_CHANGES 0
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 0
#endif
#ifndef MAX_BACKUPS
#define MAX_BACKUPS 0
#endif
#ifndef MAX_RESOLUTIONS /* lost-writes apply or discard */
#define MAX_RESOLUTIONS 0
#endif

/* These masks only shorten the search for some counterexamples. */
#ifndef WRITTEN_KEYS
#define WRITTEN_KEYS 3
#endif
#ifndef CANDIDATES /* One hexadecimal digit per promotion, from the lowest: which of sites 0 to 3 may start it. */
#define CANDIDATES 65535
#endif
#ifndef INITIAL_MEMBERS
#define INITIAL_MEMBERS ALL_SITES
#endif

#define KEY_COUNT 2
#define EPOCH_COUNT (MAX_PROMOTIONS + MAX_RECOVERIES + MAX_ROLLBACKS + 2) /* Index 0 is no epoch, and 1 the first epoch. */
#define GROUP_OF(key) ((key) % GROUP_COUNT)
#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define COUNT_BITS(mask) \
  (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) + HAS_BIT(mask, 3) + HAS_BIT(mask, 4))
#define ALL_SITES (BIT(SITE_COUNT) - 1)
#define ALL_GROUPS (BIT(GROUP_COUNT) - 1)

/* A position is 8 * epoch index + sequence, or 0 if the group has no exact state. */
#define EPOCH_OF(position) ((position) >> 3)
#define ORDER_OF(position) (8 * epochs[EPOCH_OF(position)].rank + ((position) & 7))
#define IS_AFTER(first, second) (ORDER_OF(first) > ORDER_OF(second))
#define FIRST_POSITION 8

/* The rank orders epochs: number, then level, then the site and index as the random identifier. */
#define MAJORITY_LEVEL 3
#define CREATE_RANK(number, level, site, index) ((number) * 256 + (level) * 64 + (site) * 8 + (index))
#define NUMBER_OF(epoch) (epochs[epoch].rank / 256)
#define LEVEL_OF(epoch) ((epochs[epoch].rank / 64) % 4)
#define SITE_OF(epoch) ((epochs[epoch].rank / 8) % 8)
#define PROMISED_RANK(site) (epochs[sites[site].promise].rank)
/* A source that raises its epoch proposes one that it has not promised yet. */
#define PROPOSAL_OF(site) (sites[site].raised_epoch -> sites[site].raised_epoch : sites[site].promise)
#define PROPOSED_RANK(site) (epochs[PROPOSAL_OF(site)].rank)
/* A restart marker is a branch with the rank of the epoch that it continues. */
#define IS_OF_EPOCH(position, epoch) (epochs[EPOCH_OF(position)].rank == epochs[epoch].rank)
#define HAS_FORKED(epoch) (epochs[epoch].fork[0] || epochs[epoch].fork[GROUP_COUNT - 1])

#define SINK 0
#define CANDIDATE 1
#define SOURCE 2

#define SET 0
#define DELETE 1
#define EXPIRE 2 /* Keeps the value under a new version, like any read-modify-write. */

typedef Epoch {
  short rank;
  byte fork[GROUP_COUNT];
  byte reported_epochs; /* The epochs that have a loss window in the promotion's report. */
}

typedef Site {
  byte writes[KEY_COUNT]; /* The writes that led to the key's state. The highest is its version. */
  byte position[GROUP_COUNT];
  byte shown_position[GROUP_COUNT];
  byte tombstone_horizon[GROUP_COUNT];
  byte staged_position[GROUP_COUNT]; /* At a candidate, the highest position in an answer. */
  byte staged_writes[KEY_COUNT];
  byte readable_groups;
  byte forked_groups; /* The groups in which the site is the source of its promise. */
  byte role;          /* SOURCE once all groups have forked. */
  byte promise;
  byte raised_epoch;
  byte branches;      /* The epochs whose forks the site has stored. */
  byte knows_forced_command;
  byte known_epochs;
  byte answers;
  byte is_voter; /* False from the loss of the disks until the admission. */
  byte lost_epoch; /* In its marker directory: the epoch that its lost disks have served. */
  byte members;
  byte revision; /* Of members, encoded like a position. */
  byte is_revision_committed;
  byte reconciled_sites;
  byte quarantined_value[KEY_COUNT]; /* Value + 1, or 0. */
  byte release_position[KEY_COUNT];
}

/* A copy of one slot group: a repair in transit, or a part of the backup. */
typedef GroupCopy {
  byte writes[KEY_COUNT];
  byte position;
  byte branches;
}

Epoch epochs[EPOCH_COUNT];
Site sites[SITE_COUNT];
byte write_version[MAX_WRITES + 1];
byte write_value[MAX_WRITES + 1]; /* A value is the index of the SET or DELETE that produced it. */
byte delete_values;
GroupCopy repair;
byte repair_recipient, repair_group, repair_epoch, repair_staged_keys;
GroupCopy backup[GROUP_COUNT];
GroupCopy older_disks[GROUP_COUNT];

/* Specification: what clients have written and read, and what operators have ordered. */
typedef Reader {
  byte seen_writes[KEY_COUNT]; /* All writes that the site's answers as a sink have reflected. */
  byte last_value[KEY_COUNT];  /* Its last answer as a sink. */
  byte absent_keys;            /* The keys whose last answer, in any role, was nil. */
}
Reader readers[SITE_COUNT];
byte key_of_write[MAX_WRITES + 1];
byte group_after_write[MAX_WRITES + 1]; /* The writes that the source's group reflected then. */
byte forced_epochs, drill_epochs, drill_writes, has_restored_source;
byte expected_writers; /* Sources that have their disks, and have not heard of a successor. */
byte last_epoch, recovery_count, rollback_count;
byte write_count, promotion_count, forced_count, purge_count, partial_repair_count;
byte membership_change_count, wipe_count, backup_count, resolution_count;

/* Parameters of the current step; zero between steps. */
byte site, peer, item, kind;

hidden byte counter, key, group, other, cursor, is_contained, is_diverged, is_listed, is_shown_diverged;
hidden byte version, value, write_set, new_epoch, base_epoch, highest_epoch, last_forked_epoch, is_stream;
hidden byte incoming_writes[KEY_COUNT], incoming_position, branch_set, group_set;
hidden byte history_is_complete, has_skipped_recovery;
hidden byte promise_1_no_silent_loss, promise_2_convergence, promise_2_promotion_ends;
hidden byte promise_3_monotonic_reads, promise_3_no_refusal_without_force;
hidden byte promise_4_window_covers_loss, promise_4_state_existed, promise_4_shown_writes_survive;
hidden byte promise_4_handover_is_lossless, promise_4_no_drill_data, promise_4_not_revoked;
hidden byte promise_5_source_is_writable, promise_5_lag_not_understated;

#define CHECK(name, condition) name = (condition); assert(name)

#define LAST_WRITE(write_set) \
  ((write_set) >= 32 -> 5 : ((write_set) >= 16 -> 4 : ((write_set) >= 8 -> 3 : ((write_set) >= 4 -> 2 : (write_set) >> 1))))
#define VALUE_OF(write_set) write_value[LAST_WRITE(write_set)]
/* Initially key 0 is present and key 1 is absent. */
#define IS_ABSENT_VALUE(value, key) ((value) == 0 -> (key) == 1 : HAS_BIT(delete_values, value))
#define IS_ABSENT(write_set, key) ((write_set) == 0 || IS_ABSENT_VALUE(VALUE_OF(write_set), key))
#define HAS_QUARANTINE(site) (sites[site].quarantined_value[0] || sites[site].quarantined_value[1])
#define IS_MEMBER(viewer, site) HAS_BIT(sites[viewer].members, site)
#define IS_IN_EPOCH(site, epoch) \
  (IS_OF_EPOCH(sites[site].position[0], epoch) && IS_OF_EPOCH(sites[site].position[GROUP_COUNT - 1], epoch))
#define HAS_SAME_POSITIONS(first, second) \
  (sites[first].position[0] == sites[second].position[0] && \
   sites[first].position[GROUP_COUNT - 1] == sites[second].position[GROUP_COUNT - 1])
#define IS_CURRENT(site, source) (sites[site].promise == sites[source].promise && HAS_SAME_POSITIONS(site, source))
#define HAS_DATA(site) (sites[site].position[0] && sites[site].position[GROUP_COUNT - 1])
#define IS_MAJORITY(mask, members) (2 * COUNT_BITS((mask) & (members)) > COUNT_BITS(members))
#define IS_UNFORCED_RUN \
  (forced_count == 0 && membership_change_count == 0 && rollback_count == 0 && INITIAL_MEMBERS == ALL_SITES)
#ifdef WITHOUT_ASYNCHRONOUS_WRITES
#define ACCEPTS_WRITES(s, g) (HAS_BIT(sites[s].forked_groups, g) && COLLECT_SITES(IS_CURRENT, s) == ALL_SITES)
#else
#define ACCEPTS_WRITES(s, g) HAS_BIT(sites[s].forked_groups, g)
#endif

#if SITE_COUNT == 2
#define FOR_SITES(OPTION, a, b) OPTION(0, a, b) OPTION(1, a, b)
#define FOR_PAIRS(OPTION, a) FOR_SITES(OPTION, 0, a) FOR_SITES(OPTION, 1, a)
#define COLLECT_SITES(TEST, a) (TEST(0, a) | TEST(1, a) << 1)
#elif SITE_COUNT == 3
#define FOR_SITES(OPTION, a, b) OPTION(0, a, b) OPTION(1, a, b) OPTION(2, a, b)
#define FOR_PAIRS(OPTION, a) FOR_SITES(OPTION, 0, a) FOR_SITES(OPTION, 1, a) FOR_SITES(OPTION, 2, a)
#define COLLECT_SITES(TEST, a) (TEST(0, a) | TEST(1, a) << 1 | TEST(2, a) << 2)
#elif SITE_COUNT == 4
#define FOR_SITES(OPTION, a, b) OPTION(0, a, b) OPTION(1, a, b) OPTION(2, a, b) OPTION(3, a, b)
#define FOR_PAIRS(OPTION, a) \
  FOR_SITES(OPTION, 0, a) FOR_SITES(OPTION, 1, a) FOR_SITES(OPTION, 2, a) FOR_SITES(OPTION, 3, a)
#define COLLECT_SITES(TEST, a) (TEST(0, a) | TEST(1, a) << 1 | TEST(2, a) << 2 | TEST(3, a) << 3)
#else
#define FOR_SITES(OPTION, a, b) OPTION(0, a, b) OPTION(1, a, b) OPTION(2, a, b) OPTION(3, a, b) OPTION(4, a, b)
#define FOR_PAIRS(OPTION, a) \
  FOR_SITES(OPTION, 0, a) FOR_SITES(OPTION, 1, a) FOR_SITES(OPTION, 2, a) FOR_SITES(OPTION, 3, a) \
  FOR_SITES(OPTION, 4, a)
#define COLLECT_SITES(TEST, a) (TEST(0, a) | TEST(1, a) << 1 | TEST(2, a) << 2 | TEST(3, a) << 3 | TEST(4, a) << 4)
#endif
#if GROUP_COUNT == 1
#define FOR_PAIRS_AND_GROUPS(OPTION) FOR_PAIRS(OPTION, 0)
#else
#define FOR_PAIRS_AND_GROUPS(OPTION) FOR_PAIRS(OPTION, 0) FOR_PAIRS(OPTION, 1)
#endif

/* Sets is_contained to whether the history that ends at end_position contains tested_position. */
inline test_containment(end_position, tested_position, tested_group) {
  cursor = end_position;
  do
  :: EPOCH_OF(cursor) > 1 && EPOCH_OF(cursor) != EPOCH_OF(tested_position) ->
     cursor = epochs[EPOCH_OF(cursor)].fork[tested_group]
  :: else -> break
  od;
  is_contained = tested_position == 0 ||
      (EPOCH_OF(cursor) == EPOCH_OF(tested_position) && tested_position <= cursor)
}

/* test_containment as an expression, for histories of up to four branches. */
#define IS_PREFIX(tested, end) (EPOCH_OF(end) == EPOCH_OF(tested) && (tested) <= (end))
#define FORK_OF(position, g) epochs[EPOCH_OF(position)].fork[g]
#define IS_CONTAINED(tested, end, g) \
  (IS_PREFIX(tested, end) || IS_PREFIX(tested, FORK_OF(end, g)) || \
   IS_PREFIX(tested, FORK_OF(FORK_OF(end, g), g)) || IS_PREFIX(tested, FORK_OF(FORK_OF(FORK_OF(end, g), g), g)))

/* Within one epoch, only older disks make a position leave the sender's history. */
#if MAX_ROLLBACKS > 0
#define CONTRADICTS(r, d, g) \
  (sites[r].position[g] && IS_OF_EPOCH(sites[r].position[g], EPOCH_OF(sites[d].position[g])) && \
   !IS_CONTAINED(sites[r].position[g], sites[d].position[g], g))
#else
#define CONTRADICTS(r, d, g) false
#endif

/* Adds the branches that lead to end_position to branch_set. */
inline collect_branches(end_position, collected_group) {
  cursor = end_position;
  do
  :: EPOCH_OF(cursor) > 1 ->
     branch_set = branch_set | BIT(EPOCH_OF(cursor));
     cursor = epochs[EPOCH_OF(cursor)].fork[collected_group]
  :: else -> break
  od;
  skip
}

/* The forks are stored once, in epochs. So each site must hold every branch that it can read there. */
inline prune_histories() {
  for (other : 0 .. SITE_COUNT - 1) {
    branch_set = 0;
    for (group : 0 .. GROUP_COUNT - 1) {
      collect_branches(sites[other].position[group], group);
      collect_branches(sites[other].staged_position[group], group)
    }
    CHECK(history_is_complete, !(branch_set & ~sites[other].branches));
    sites[other].branches = branch_set
  }
  skip
}
