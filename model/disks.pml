/* Lost disks, older disks, admission and backups. */

#define WIPE_OPTION(s, unused, unused_too) :: wipe_count < MAX_WIPES -> site = s
inline wipe_site() {
  printf("wipe site=%d\n", site);
  wipe_count++;
  expected_writers = expected_writers & ~BIT(site);
  sites[site].knows_forced_command = false;
#if MAX_MEMBERSHIP_CHANGES > 0
  sites[site].lost_epoch = (sites[site].is_voter -> EPOCH_OF(sites[site].position[0]) : sites[site].lost_epoch);
#endif
  enter_epoch(site, 0, SINK);
  for (key : 0 .. KEY_COUNT - 1) {
    sites[site].writes[key] = 0;
    sites[site].quarantined_value[key] = 0;
    sites[site].release_position[key] = 0;
    sites[site].position[GROUP_OF(key)] = 0;
    sites[site].shown_position[GROUP_OF(key)] = 0;
    sites[site].tombstone_horizon[GROUP_OF(key)] = 0
  }
  sites[site].readable_groups = 0;
  sites[site].known_epochs = 0;
  sites[site].members = ALL_SITES; /* From its configuration file. */
  sites[site].revision = 0;
#ifndef WITHOUT_LEARNER
  sites[site].is_voter = false;
#endif
  if
  :: repair.position && repair_recipient == site -> clear_repair()
  :: else
  fi
}

/* All other members confirm that they have promised nothing higher, in a round that follows the wipe. */
#define IS_IN_SAME_EPOCH(s, source) (sites[s].promise == sites[source].promise)
#ifdef WITHOUT_ADMISSION_ROUND
#define IS_ADMISSION_CONFIRMED(source) true
#else
#define IS_ADMISSION_CONFIRMED(source) (!(sites[source].members & ~COLLECT_SITES(IS_IN_SAME_EPOCH, source)))
#endif
#ifdef WITHOUT_RECONCILIATION
#define IS_RECONCILED(s, source) true
#else
#define KNOWS_FORCED_COMMAND(s, source) (IS_MEMBER(source, s) && sites[s].knows_forced_command)
#define IS_RECONCILED(s, source) \
  (HAS_BIT(sites[source].reconciled_sites, s) || !COLLECT_SITES(KNOWS_FORCED_COMMAND, source))
#endif
#define CAN_ADMIT(s, source) \
  (!sites[s].is_voter && sites[source].role == SOURCE && IS_MEMBER(source, s) && IS_CURRENT(s, source) && \
   IS_ADMISSION_CONFIRMED(source))
#define IS_CHANGE_PENDING(source) ((sites[source].revision & 7) && !IS_MEMBERSHIP_COMMITTED(source))
#define IS_LEARNER(s, source) (!sites[s].is_voter && IS_MEMBER(source, s))
#ifdef WITHOUT_SINGLE_LEARNER
#define HAS_OTHER_LEARNER(s, source) false
#else
#define HAS_OTHER_LEARNER(s, source) (COLLECT_SITES(IS_LEARNER, source) != BIT(s))
#endif
#define NEEDS_FORCE(s, source) (IS_CHANGE_PENDING(source) || HAS_OTHER_LEARNER(s, source))
/* Without a change of the members, the other rules must suffice even if the markers are lost too. */
#if defined(WITHOUT_SERVED_EPOCH) || MAX_MEMBERSHIP_CHANGES == 0
#define KNOWS_LOST_EPOCH(s, source) true
#else
#define KNOWS_LOST_EPOCH(s, source) HAS_BIT(sites[source].known_epochs, sites[s].lost_epoch)
#endif
#define NEEDS_RESET(s, source) (!IS_RECONCILED(s, source) || !KNOWS_LOST_EPOCH(s, source) || NEEDS_FORCE(s, source))
#define ADMIT_OPTION(s, source, unused) :: CAN_ADMIT(s, source) && !NEEDS_RESET(s, source) -> site = s; peer = source
#define RESET_OPTION(s, source, unused) \
  :: CAN_ADMIT(s, source) && NEEDS_RESET(s, source) -> site = s; peer = source; kind = 1
inline admit_site() {
  printf("admit site=%d source=%d sink_reset=%d\n", site, peer, kind);
  if
  :: kind ->
     accept_drill_data(peer);
     forget_reads(site, 0);
     forget_reads(site, 1);
     forced_count = forced_count + NEEDS_FORCE(site, peer); /* sink reset --force */
     record_forced_command(peer, NEEDS_FORCE(site, peer));
     sites[peer].reconciled_sites = sites[peer].reconciled_sites & ~COLLECT_SITES(IS_LEARNER, peer)
  :: else
  fi;
  share_forced_commands(site, peer);
  sites[site].is_voter = true;
  sites[site].lost_epoch = 0;
  sites[site].readable_groups = ALL_GROUPS;
#ifndef WITHOUT_SHOWN_POSITION_AT_ADMISSION
  sites[site].shown_position[0] = sites[site].position[0];
  sites[site].shown_position[GROUP_COUNT - 1] = sites[site].position[GROUP_COUNT - 1];
#endif
  sites[site].known_epochs = sites[site].known_epochs | sites[peer].known_epochs;
  copy_members(site, peer);
  record_reconciliation(site);
  read_keys(site)
}

#define BACKUP_OPTION(s, unused, unused_too) \
  :: backup_count < MAX_BACKUPS && wipe_count < MAX_WIPES && sites[s].readable_groups == ALL_GROUPS && \
     !((sites[s].writes[0] | sites[s].writes[1]) & drill_writes) -> site = s
inline take_backup() {
  printf("backup site=%d\n", site);
  backup_count++;
  for (key : 0 .. KEY_COUNT - 1) {
    backup[GROUP_OF(key)].writes[key] = sites[site].writes[key];
    backup[GROUP_OF(key)].position = sites[site].position[GROUP_OF(key)];
    backup[GROUP_OF(key)].branches = sites[site].branches
  }
  skip
}

/* Both kinds of restore only seed a learner. --as source then starts a promotion. */
#define RESTORE_OPTION(s, unused, unused_too) :: backup_count > 0 && sites[s].promise == 0 -> site = s
inline restore_backup() {
  printf("restore site=%d\n", site);
  for (key : 0 .. KEY_COUNT - 1) {
    group = GROUP_OF(key);
    sites[site].writes[key] = backup[group].writes[key];
    sites[site].position[group] = backup[group].position;
    sites[site].tombstone_horizon[group] = backup[group].position;
    sites[site].branches = backup[group].branches;
    base_epoch = EPOCH_OF(backup[group].position);
    sites[site].known_epochs = sites[site].known_epochs | BIT(base_epoch) | epochs[base_epoch].reported_epochs;
    sites[site].promise = (epochs[base_epoch].rank > PROMISED_RANK(site) -> base_epoch : sites[site].promise)
  }
  skip
}

/* Older disks are modeled for a source that stays in its epoch. Its restart barrier then times out. */
#define SNAPSHOT_OPTION(s, unused, unused_too) \
  :: rollback_count < MAX_ROLLBACKS && !older_disks[0].position && sites[s].role == SOURCE -> site = s
inline snapshot_disks() {
  printf("snapshot disks site=%d\n", site);
  for (key : 0 .. KEY_COUNT - 1) {
    older_disks[GROUP_OF(key)].writes[key] = sites[site].writes[key];
    older_disks[GROUP_OF(key)].position = sites[site].position[GROUP_OF(key)]
  }
  skip
}

#define ROLLBACK_OPTION(s, unused, unused_too) \
  :: rollback_count < MAX_ROLLBACKS && sites[s].role == SOURCE && !sites[s].raised_epoch && \
     EPOCH_OF(older_disks[0].position) == sites[s].promise -> site = s
inline roll_back_disks() {
  printf("roll back disks site=%d\n", site);
  rollback_count++;
  last_epoch++;
  epochs[last_epoch].rank = PROMISED_RANK(site);
  sites[site].branches = sites[site].branches | BIT(last_epoch);
  for (key : 0 .. KEY_COUNT - 1) {
    group = GROUP_OF(key);
    sites[site].writes[key] = older_disks[group].writes[key];
    sites[site].tombstone_horizon[group] = older_disks[group].position;
#ifdef WITHOUT_RESTART_MARKER
    sites[site].position[group] = older_disks[group].position
#else
    epochs[last_epoch].fork[group] = older_disks[group].position;
    sites[site].position[group] = 8 * last_epoch + (older_disks[group].position & 7)
#endif
  }
  read_keys(site)
}
