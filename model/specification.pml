/* The invariants, which read what clients have written and seen. */

inline forget_reads(reader, forgotten_key) {
  readers[reader].seen_writes[forgotten_key] = 0;
  readers[reader].last_value[forgotten_key] = 0
}

/* A client reads every key that the site serves. Skipping a read could only hide a violation. */
inline read_keys(reader) {
  for (key : 0 .. KEY_COUNT - 1) {
    write_set = sites[reader].writes[key];
    if
    :: HAS_BIT(sites[reader].readable_groups, GROUP_OF(key)) && !sites[reader].quarantined_value[key] ->
       value = VALUE_OF(write_set);
       CHECK(promise_3_monotonic_reads,
             value == readers[reader].last_value[key] ||
             !HAS_BIT(readers[reader].seen_writes[key], value) ||
             (IS_ABSENT(write_set, key) && HAS_BIT(readers[reader].absent_keys, key)));
       CHECK(promise_4_no_drill_data,
             !(write_set & drill_writes) || (wipe_count > 0 && (has_restored_source || forced_count > 1)) ||
             SITE_OF(EPOCH_OF(write_version[LAST_WRITE(write_set & drill_writes)])) == reader);
       readers[reader].absent_keys =
           (readers[reader].absent_keys & ~BIT(key)) | IS_ABSENT(write_set, key) << key;
       if
       :: !HAS_BIT(sites[reader].forked_groups, GROUP_OF(key)) ->
          readers[reader].seen_writes[key] = readers[reader].seen_writes[key] | write_set;
          readers[reader].last_value[key] = value
       :: else
       fi
    :: else
    fi
  }
  CHECK(promise_3_no_refusal_without_force, !HAS_QUARANTINE(reader) || !IS_UNFORCED_RUN || has_restored_source);
#if GROUP_COUNT == 1
  /* Both keys together must be a state that a source has had, so transactions are whole. */
  write_set = sites[reader].writes[0] | sites[reader].writes[1];
  CHECK(promise_4_state_existed,
        !sites[reader].readable_groups || write_set == group_after_write[LAST_WRITE(write_set)]);
#endif
}

/* Every write that the site's reported position covers must be reflected in its values. */
inline check_reported_position(reporter, name) {
  for (counter : 1 .. write_count) {
    group = GROUP_OF(key_of_write[counter]);
    test_containment(sites[reporter].position[group], write_version[counter], group);
    CHECK(name, !is_contained || HAS_BIT(sites[reporter].writes[key_of_write[counter]], counter))
  }
  skip
}

/* A write of a lower epoch needs a window in each report, unless one of the epochs is forced, or a
 * forced command may have changed the voters. */
inline check_loss_windows() {
  for (counter : 1 .. write_count) {
    base_epoch = EPOCH_OF(write_version[counter]);
    base_epoch = epochs[base_epoch].rank % 8; /* The epoch of a restart marker */
    for (other : 2 .. last_epoch) {
      CHECK(promise_4_window_covers_loss,
            !HAS_FORKED(other) || epochs[other].rank % 8 != other || epochs[other].rank <= epochs[base_epoch].rank ||
            HAS_BIT(epochs[other].reported_epochs, base_epoch) ||
            HAS_BIT(forced_epochs, other) || HAS_BIT(forced_epochs, base_epoch) ||
            (forced_count > 0 && (membership_change_count > 0 || wipe_count > 1 || has_restored_source)))
    }
  }
  skip
}

inline find_highest_epoch() {
  highest_epoch = 1;
  last_forked_epoch = 1;
  for (counter : 2 .. last_epoch) {
    highest_epoch = (epochs[counter].rank > epochs[highest_epoch].rank -> counter : highest_epoch);
    last_forked_epoch =
        (HAS_FORKED(counter) && epochs[counter].rank > epochs[last_forked_epoch].rank
            -> counter : last_forked_epoch)
  }
  skip
}

#define IS_VOTER(s, unused) sites[s].is_voter
#define HOLDS_EPOCH(s, epoch) \
  (IS_OF_EPOCH(sites[s].position[0], epoch) || IS_OF_EPOCH(sites[s].position[GROUP_COUNT - 1], epoch))
#define HAS_SOURCE_DISKS(epoch) (sites[SITE_OF(epoch)].is_voter && HOLDS_EPOCH(SITE_OF(epoch), epoch))
#define IS_RECOVERY_BOUND_REACHED (recovery_count == MAX_RECOVERIES && has_skipped_recovery)

/* Runs in each state in which no step of the protocol is enabled. Those steps only raise a promise,
 * a position or a revision, so healthy links always lead to such a state. */
inline check_convergence() {
  find_highest_epoch();
  highest_epoch = 1; /* An epoch that only emptied sites had promised no longer exists. */
  for (counter : 0 .. SITE_COUNT - 1) {
    highest_epoch = (PROPOSED_RANK(counter) > epochs[highest_epoch].rank -> PROPOSAL_OF(counter) : highest_epoch)
  }
  other = SITE_OF(highest_epoch);
  CHECK(promise_2_promotion_ends,
        sites[other].role == SOURCE || IS_RECOVERY_BOUND_REACHED || membership_change_count > 0 || rollback_count > 0 ||
        !HAS_SOURCE_DISKS(last_forked_epoch) || !IS_MAJORITY(COLLECT_SITES(IS_VOTER, 0), INITIAL_MEMBERS));
  if
  :: sites[other].role == SOURCE && sites[other].promise == highest_epoch ->
     for (counter : 0 .. SITE_COUNT - 1) {
       CHECK(promise_2_convergence,
             CONTRADICTS(counter, other, 0) || CONTRADICTS(counter, other, GROUP_COUNT - 1) ||
             !IS_MEMBER(other, counter) || (sites[counter].members && !IS_MEMBER(counter, other)) ||
             (sites[counter].writes[0] == sites[other].writes[0] &&
              sites[counter].writes[1] == sites[other].writes[1] &&
              (sites[counter].readable_groups == ALL_GROUPS || !sites[counter].is_voter)))
     }
  :: else
  fi
}
