/* Probe, promise, choice of donors and fork. */

#define HAS_STAGED_GROUP(s) (sites[s].staged_position[0] || sites[s].staged_position[GROUP_COUNT - 1])

inline discard_staged_groups(candidate) {
  sites[candidate].staged_position[0] = 0;
  sites[candidate].staged_position[GROUP_COUNT - 1] = 0;
  sites[candidate].staged_writes[0] = 0;
  sites[candidate].staged_writes[1] = 0
}

inline enter_epoch(entering_site, entered_epoch, entered_role) {
  sites[entering_site].readable_groups = sites[entering_site].readable_groups & ~sites[entering_site].forked_groups;
  sites[entering_site].forked_groups = 0;
  sites[entering_site].raised_epoch = 0;
  sites[entering_site].role = entered_role;
  sites[entering_site].promise = entered_epoch;
  sites[entering_site].known_epochs = sites[entering_site].known_epochs | BIT(entered_epoch);
  sites[entering_site].answers = 0;
  sites[entering_site].reconciled_sites = 0;
  sites[entering_site].is_revision_committed = false;
  discard_staged_groups(entering_site)
}

#ifdef WITHOUT_CATCH_UP
#define IS_BETTER_DONOR(offered, staged) false
#else
#define IS_BETTER_DONOR(offered, staged) IS_AFTER(offered, staged)
#endif

/* A learner may have followed a removed site, so only a forced promotion uses its answer. */
#ifdef WITHOUT_VOTER_DONORS
#define IS_TRUSTED(donor, candidate) true
#else
#define IS_TRUSTED(donor, candidate) (sites[donor].is_voter || HAS_BIT(forced_epochs, PROPOSAL_OF(candidate)))
#endif

inline copy_members(recipient, sender) {
  sites[recipient].members = sites[sender].members;
  sites[recipient].revision = sites[sender].revision
}

inline share_forced_commands(first, second) {
  sites[first].knows_forced_command = sites[first].knows_forced_command | sites[second].knows_forced_command;
  sites[second].knows_forced_command = sites[first].knows_forced_command
}

/* Only the admission of an emptied site reads the flag. */
inline record_forced_command(forcing_site, is_forced_command) {
  sites[forcing_site].knows_forced_command =
      sites[forcing_site].knows_forced_command || (MAX_WIPES > 0 && (is_forced_command))
}

/* The answers are fixed when the first partition forks. */
#define IS_COLLECTING(s) (sites[s].raised_epoch || (sites[s].role == CANDIDATE && !sites[s].forked_groups))

/* A source whose candidate has all its writes serves reads as a sink. A learner may have copied writes
 * that a later epoch has lost, so it drains no source. */
#ifdef WITHOUT_VOTER_DRAIN
#define CAN_DRAIN(candidate) (sites[candidate].role == CANDIDATE)
#else
#define CAN_DRAIN(candidate) (sites[candidate].role == CANDIDATE && sites[candidate].is_voter)
#endif
#define IS_DRAINED(s, candidate) (sites[s].role == SOURCE && CAN_DRAIN(candidate) && HAS_SAME_POSITIONS(s, candidate))

/* The voter stops its lower epoch. A candidate receives its epochs and members, and stages its
 * higher groups. No read sees that transfer, so it is part of this step. */
inline promise_epoch(voter, proposer) {
  new_epoch = PROPOSAL_OF(proposer);
  printf("promise site=%d epoch=%d\n", voter, new_epoch);
  CHECK(promise_4_not_revoked,
        sites[voter].role != SOURCE || HAS_BIT(forced_epochs, sites[voter].promise) ||
        !HAS_BIT(forced_epochs, new_epoch) || new_epoch > sites[voter].promise ||
        wipe_count > 0 || membership_change_count > 0);
  expected_writers = expected_writers & ~BIT(voter);
  group_set = (IS_DRAINED(voter, proposer) -> ALL_GROUPS : 0);
#ifdef WITHOUT_SOURCE_FENCE
  if
  :: sites[voter].role == SOURCE && sites[proposer].role == CANDIDATE -> sites[voter].promise = new_epoch
  :: else -> enter_epoch(voter, new_epoch, SINK)
  fi;
#else
  enter_epoch(voter, new_epoch, SINK);
#endif
  if
  :: group_set ->
     sites[voter].readable_groups = ALL_GROUPS;
#ifndef WITHOUT_SHOWN_POSITION_AFTER_DRAIN
     sites[voter].shown_position[0] = sites[voter].position[0];
     sites[voter].shown_position[GROUP_COUNT - 1] = sites[voter].position[GROUP_COUNT - 1];
#endif
     read_keys(voter)
  :: else
  fi;
  share_forced_commands(voter, proposer);
  if
  :: IS_COLLECTING(proposer) ->
     sites[proposer].answers = sites[proposer].answers | sites[voter].is_voter << voter;
     sites[proposer].branches = sites[proposer].branches | sites[voter].branches;
#ifndef WITHOUT_KNOWN_EPOCHS
     sites[proposer].known_epochs = sites[proposer].known_epochs | sites[voter].known_epochs;
#endif
#ifndef WITHOUT_NEWEST_MEMBERS
     if
     :: IS_TRUSTED(voter, proposer) && IS_AFTER(sites[voter].revision, sites[proposer].revision) ->
        copy_members(proposer, voter)
     :: else
     fi;
#endif
     for (group : 0 .. GROUP_COUNT - 1) {
       if
       :: IS_TRUSTED(voter, proposer) &&
          IS_AFTER(sites[voter].position[group], sites[proposer].position[group]) &&
          IS_BETTER_DONOR(sites[voter].position[group], sites[proposer].staged_position[group]) ->
          sites[proposer].staged_position[group] = sites[voter].position[group];
          sites[proposer].staged_writes[group] = sites[voter].writes[group];
          sites[proposer].staged_writes[group + 2 - GROUP_COUNT] = sites[voter].writes[group + 2 - GROUP_COUNT]
       :: else
       fi
     }
     if
     :: sites[proposer].raised_epoch && HAS_STAGED_GROUP(proposer) -> /* Another site has succeeded it. */
        expected_writers = expected_writers & ~BIT(proposer);
        sites[proposer].readable_groups = 0;
        sites[proposer].forked_groups = 0;
        sites[proposer].role = CANDIDATE;
        sites[proposer].promise = new_epoch;
        sites[proposer].raised_epoch = 0;
        sites[proposer].reconciled_sites = 0;
        sites[proposer].is_revision_committed = false
     :: else
     fi
  :: else ->
     copy_members(voter, proposer);
     sites[voter].known_epochs = sites[voter].known_epochs | sites[proposer].known_epochs
  fi
}

#define CAN_PROMISE(v, p) \
  (sites[p].role != SINK && PROPOSED_RANK(p) > PROPOSED_RANK(v) && \
   IS_ACCEPTED_PEER(v, p) && IS_ACCEPTED_PEER(p, v))
#define PROMISE_OPTION(v, p, unused) :: CAN_PROMISE(v, p) -> site = v; peer = p

#ifdef WITHOUT_QUARANTINE_BLOCKS_FORK
#define IS_FORK_BLOCKED(c) false
#define PASSES_PROBE(c, p) true
#else
#define IS_FORK_BLOCKED(c) \
  (HAS_QUARANTINE(c) || LACKS_SHOWN(c, sites[c].staged_position[0], 0) || \
   LACKS_SHOWN(c, sites[c].staged_position[GROUP_COUNT - 1], GROUP_COUNT - 1))
/* The probe changes nothing, and only a later answer or fault can refuse a candidate that has passed it. */
#define PASSES_PROBE(c, p) \
  (!HAS_QUARANTINE(c) && !LACKS_SHOWN(c, sites[p].position[0], 0) && \
   !LACKS_SHOWN(c, sites[p].position[GROUP_COUNT - 1], GROUP_COUNT - 1))
#endif
#define LACKS_SHOWN(c, offered, g) \
  (IS_AFTER(offered, sites[c].position[g]) && sites[c].shown_position[g] && \
   !IS_CONTAINED(sites[c].shown_position[g], offered, g))

/* promote, switchover, restore --as source, sink reset and the ratification of a forced epoch.
 * The epoch is above those of site and peer. Unless it is forced, the peer promises first. */
#define CAN_START_UNFORCED(c, p) \
  (c != p && PASSES_PROBE(c, p) && (IS_MEMBER(c, p) -> IS_ACCEPTED_PEER(p, c) : sites[c].role == SOURCE))
#define START_OPTION(c, p, is_forced) \
  :: promotion_count < MAX_PROMOTIONS && c < 4 && HAS_BIT(CANDIDATES, 4 * promotion_count + c) && \
     HAS_DATA(c) && IS_MEMBER(c, c) && \
     (is_forced -> forced_count < MAX_FORCED && PASSES_PROBE(c, c) && (c == p || PROPOSED_RANK(p) > PROPOSED_RANK(c)) \
                : CAN_START_UNFORCED(c, p)) -> \
     site = c; peer = p; kind = is_forced

/* A former source promotes itself if its successor is refused or has vanished. A timeout can also start
 * this for a healthy candidate, which START_OPTION includes. */
#define HAS_FAILED(candidate, epoch) \
  (PROPOSAL_OF(candidate) != (epoch) -> PROPOSED_RANK(candidate) < epochs[epoch].rank \
                                     : sites[candidate].role == CANDIDATE && IS_FORK_BLOCKED(candidate))
#define HAS_FAILED_PROMISE(s) (sites[s].promise && HAS_FAILED(SITE_OF(sites[s].promise), sites[s].promise))
#define HAS_OWN_DATA(s) \
  (HAS_DATA(s) && sites[s].is_voter && \
   (SITE_OF(EPOCH_OF(sites[s].position[0])) == s || SITE_OF(EPOCH_OF(sites[s].position[GROUP_COUNT - 1])) == s))
#ifdef WITHOUT_RECOVERY
#define CAN_RECOVER(c, p) false
#else
#define CAN_RECOVER(c, p) \
  (HAS_OWN_DATA(c) && IS_MEMBER(c, c) && IS_MEMBER(c, p) && CAN_START_UNFORCED(c, p) && \
   (PROMISED_RANK(p) > PROPOSED_RANK(c) -> HAS_FAILED_PROMISE(p) : sites[c].role == SINK && HAS_FAILED_PROMISE(c)))
#endif
#define RECOVER_OPTION(c, p, unused) :: recovery_count < MAX_RECOVERIES && CAN_RECOVER(c, p) -> site = c; peer = p

inline find_skipped_recovery() {
  has_skipped_recovery = false;
  for (counter : 0 .. SITE_COUNT - 1) {
    for (other : 0 .. SITE_COUNT - 1) {
      has_skipped_recovery = has_skipped_recovery || CAN_RECOVER(counter, other)
    }
  }
  skip
}

#ifdef WITHOUT_WRITES_DURING_RAISE
#define KEEPS_WRITING(s) false
#else
#define KEEPS_WRITING(s) (sites[s].role == SOURCE)
#endif
#define IS_REMOVED_BY(viewer, s) (viewer != s && sites[viewer].is_voter && !IS_MEMBER(viewer, s))
inline start_promotion() {
  last_epoch++;
  new_epoch = last_epoch;
  base_epoch = (PROPOSED_RANK(peer) > PROPOSED_RANK(site) -> PROPOSAL_OF(peer) : PROPOSAL_OF(site));
  base_epoch = (base_epoch == 0 -> 1 : base_epoch);
#ifdef WITHOUT_FORCED_LEVEL
  epochs[new_epoch].rank = CREATE_RANK(NUMBER_OF(base_epoch) + 1, MAJORITY_LEVEL, site, new_epoch);
#else
  epochs[new_epoch].rank = CREATE_RANK(
      NUMBER_OF(base_epoch) + (LEVEL_OF(base_epoch) == MAJORITY_LEVEL),
      (kind -> (LEVEL_OF(base_epoch) + 1) % 4 : MAJORITY_LEVEL), site, new_epoch);
#endif
  printf("promote site=%d forced=%d epoch=%d rank=%d\n", site, kind, new_epoch, epochs[new_epoch].rank);
  forced_count = forced_count + kind;
  forced_epochs = forced_epochs | kind << new_epoch;
  /* A drill is an epoch of a site that all other sites have removed. */
  drill_epochs = drill_epochs | ((COLLECT_SITES(IS_REMOVED_BY, site) | BIT(site)) == ALL_SITES) << new_epoch;
  record_forced_command(site, kind || !sites[site].is_voter);
  if
  :: KEEPS_WRITING(site) ->
     sites[site].raised_epoch = new_epoch;
     sites[site].known_epochs = sites[site].known_epochs | BIT(new_epoch)
  :: else -> enter_epoch(site, new_epoch, CANDIDATE)
  fi;
  sites[site].answers = sites[site].is_voter << site;
  if
  :: !kind && IS_MEMBER(site, peer) -> promise_epoch(peer, site)
  :: else
  fi
}

/* With five sites, a majority can lack both a source and the sink that it has fed. */
#define CHOSEN_POSITION(c, g) (sites[c].staged_position[g] -> sites[c].staged_position[g] : sites[c].position[g])
#ifdef WITHOUT_EVERY_SOURCE /* Only the source of the chosen position is required. */
#define IS_REQUIRED_EPOCH(e, c) IS_OF_EPOCH(CHOSEN_POSITION(c, 0), e)
#else
#define IS_REQUIRED_EPOCH(e, c) \
  (HAS_BIT(sites[c].known_epochs, e) && \
   (epochs[e].rank >= epochs[EPOCH_OF(CHOSEN_POSITION(c, 0))].rank || \
    epochs[e].rank >= epochs[EPOCH_OF(CHOSEN_POSITION(c, GROUP_COUNT - 1))].rank))
#endif
#define LACKS_SOURCE(e, c) \
  (e <= last_epoch && IS_REQUIRED_EPOCH(e % EPOCH_COUNT, c) && !HAS_BIT(sites[c].answers, SITE_OF(e % EPOCH_COUNT)))
#if SITE_COUNT > 4 && !defined(WITHOUT_SOURCE_ANSWER)
#define HAS_SHOWN_WRITES(c) \
  (COUNT_BITS(sites[c].members & ~sites[c].answers) <= 1 || \
   !(LACKS_SOURCE(1, c) || LACKS_SOURCE(2, c) || LACKS_SOURCE(3, c) || LACKS_SOURCE(4, c)))
#else
#define HAS_SHOWN_WRITES(c) true
#endif
#ifdef WITHOUT_QUORUM
#define HAS_QUORUM(c) true
#else
#define HAS_QUORUM(c) (IS_MAJORITY(sites[c].answers, sites[c].members) && HAS_SHOWN_WRITES(c))
#endif

#define FORK_OPTION(c, groups, unused) \
  :: (sites[c].raised_epoch -> groups == ALL_GROUPS \
                            : sites[c].role == CANDIDATE && !(sites[c].forked_groups & groups)) && \
     IS_MEMBER(c, c) && \
     (!IS_COLLECTING(c) || (!IS_FORK_BLOCKED(c) && (HAS_BIT(forced_epochs, PROPOSAL_OF(c)) || HAS_QUORUM(c)))) -> \
     site = c; item = groups
/* promote --force --above-epoch ignores the donors. */
#define IGNORE_DONORS_OPTION(c, unused, unused_too) \
  :: HAS_BIT(forced_epochs, sites[c].promise) && IS_COLLECTING(c) && HAS_STAGED_GROUP(c) -> site = c

inline check_forked_keys() {
  find_highest_epoch();
  check_reported_position(site, promise_4_window_covers_loss);
  for (key : 0 .. KEY_COUNT - 1) {
    if
    :: IS_UNFORCED_RUN && new_epoch == highest_epoch && HAS_BIT(item, GROUP_OF(key)) ->
       for (counter : 0 .. SITE_COUNT - 1) {
         CHECK(promise_4_shown_writes_survive, !(readers[counter].seen_writes[key] & ~sites[site].writes[key]))
       }
       for (counter : 1 .. write_count) {
         CHECK(promise_4_handover_is_lossless,
               key_of_write[counter] != key || EPOCH_OF(write_version[counter]) != last_forked_epoch ||
               wipe_count > 0 || !HAS_BIT(sites[site].answers, SITE_OF(last_forked_epoch)) ||
               HAS_BIT(sites[site].writes[key], counter))
       }
    :: else
    fi
  }
  skip
}

/* One partition, whose groups are the mask item, publishes its staged groups and appends the branch. */
inline fork_history() {
  new_epoch = PROPOSAL_OF(site);
  printf("fork site=%d epoch=%d groups=%d\n", site, new_epoch, item);
  if
  :: sites[site].raised_epoch ->
     sites[site].promise = new_epoch;
     sites[site].raised_epoch = 0;
     sites[site].forked_groups = 0;
     sites[site].reconciled_sites = 0;
     sites[site].is_revision_committed = false
  :: else
  fi;
  for (group : 0 .. GROUP_COUNT - 1) {
    incoming_writes[0] = sites[site].staged_writes[0];
    incoming_writes[1] = sites[site].staged_writes[1];
    incoming_position = sites[site].staged_position[group];
    if
    :: HAS_BIT(item, group) && IS_AFTER(incoming_position, sites[site].position[group]) -> replace_group(site, group)
    :: else
    fi
  }
  check_forked_keys();
  for (key : 0 .. KEY_COUNT - 1) {
    if
    :: HAS_BIT(item, GROUP_OF(key)) ->
       sites[site].staged_writes[key] = 0;
       sites[site].quarantined_value[key] = 0;
       if
       :: !sites[site].is_voter && !IS_UNFORCED_RUN -> forget_reads(site, key) /* A restore accepts this loss. */
       :: else
       fi
    :: else
    fi
  }
  for (group : 0 .. GROUP_COUNT - 1) {
    if
    :: HAS_BIT(item, group) ->
       epochs[new_epoch].fork[group] = sites[site].position[group];
#ifndef WITHOUT_SHOWN_POSITION_AT_ADMISSION
       sites[site].shown_position[group] =
           (sites[site].is_voter -> sites[site].shown_position[group] : sites[site].position[group]);
#endif
       sites[site].position[group] = 8 * new_epoch;
       sites[site].staged_position[group] = 0
    :: else
    fi
  }
  epochs[new_epoch].reported_epochs = sites[site].known_epochs;
  sites[site].branches = sites[site].branches | BIT(new_epoch);
  sites[site].forked_groups = sites[site].forked_groups | item;
  sites[site].readable_groups = sites[site].readable_groups | item;
  has_restored_source = has_restored_source || !sites[site].is_voter;
#if MAX_MEMBERSHIP_CHANGES > 0
  sites[site].revision = 8 * new_epoch;
#endif
  if
  :: sites[site].forked_groups == ALL_GROUPS ->
     sites[site].role = SOURCE;
     sites[site].answers = 0;
     sites[site].is_voter = true;
     expected_writers = expected_writers | BIT(site)
  :: else
  fi;
  read_keys(site);
  check_loss_windows()
}
