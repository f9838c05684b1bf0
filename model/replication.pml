/* The stream, repairs and divergence. */

#ifdef WITHOUT_SINK_FENCE
#define IS_SESSION_EPOCH(r, epoch) \
  (sites[r].promise == (epoch) || EPOCH_OF(sites[r].position[0]) == (epoch))
#else
#define IS_SESSION_EPOCH(r, epoch) (sites[r].promise == (epoch))
#endif
#ifdef WITHOUT_MEMBER_CHECK
#define IS_ACCEPTED_PEER(viewer, sender) true
#else
#define IS_ACCEPTED_PEER(viewer, sender) (!sites[viewer].members || IS_MEMBER(viewer, sender))
#endif

#ifdef WITHOUT_ATOMIC_FORK
#define IS_EARLY_CATCH_UP(r, d) (sites[r].role == CANDIDATE && IS_ACCEPTED_PEER(r, d))
#else
#define IS_EARLY_CATCH_UP(r, d) false
#endif
/* Any site can feed another one with a state of the epoch that both have promised. */
#define CAN_COPY(r, d, g) \
  (r != d && sites[r].role != SOURCE && IS_SESSION_EPOCH(r, sites[d].promise) && \
   IS_AFTER(sites[d].position[g], sites[r].position[g]) && \
   (IS_OF_EPOCH(sites[d].position[g], sites[d].promise) || IS_EARLY_CATCH_UP(r, d)) && !CONTRADICTS(r, d, g))

inline merge_branches(recipient, sender) {
#ifdef WITHOUT_HISTORY_TREE
  sites[recipient].branches = sites[sender].branches
#else
  sites[recipient].branches = sites[recipient].branches | sites[sender].branches
#endif
}

/* Replaces the recipient's group by incoming_writes at incoming_position, in one commit. */
inline replace_group(recipient, published_group) {
  is_stream = EPOCH_OF(sites[recipient].position[published_group]) == EPOCH_OF(incoming_position);
  test_containment(incoming_position, sites[recipient].position[published_group], published_group);
  is_diverged = !is_contained;
  test_containment(incoming_position, sites[recipient].shown_position[published_group], published_group);
  is_shown_diverged = !is_contained;
#ifdef WITHOUT_SHOWN_POSITION
  is_shown_diverged =
      is_shown_diverged && SITE_OF(EPOCH_OF(sites[recipient].position[published_group])) != recipient;
#endif
#ifdef WITHOUT_QUARANTINE
  is_shown_diverged = false;
#endif
  for (key : 0 .. KEY_COUNT - 1) {
    if
    :: GROUP_OF(key) == published_group ->
       write_set = sites[recipient].writes[key];
       version = write_version[LAST_WRITE(write_set)];
       if
       :: IS_ABSENT(write_set, key) && !IS_AFTER(version, sites[recipient].tombstone_horizon[published_group]) ->
#ifdef WITHOUT_TOMBSTONE_HORIZON
          version = 0
#else
          version = sites[recipient].tombstone_horizon[published_group]
#endif
       :: else
       fi;
       test_containment(incoming_position, version, published_group);
       /* A key that is absent in both states has no staged change, because tombstones are not hashed. */
       value = IS_ABSENT(write_set, key) && IS_ABSENT(incoming_writes[key], key);
       is_listed = is_diverged && !is_contained && !value;
#ifdef WITHOUT_EXPORT
       is_listed = is_listed && is_shown_diverged;
#endif
       CHECK(promise_1_no_silent_loss, is_listed || value || !(write_set & ~incoming_writes[key]));
       if
       :: is_listed && is_shown_diverged && !sites[recipient].quarantined_value[key] ->
          printf("  quarantine site=%d key=%d\n", recipient, key);
          sites[recipient].quarantined_value[key] = VALUE_OF(write_set) + 1
       :: else
       fi;
       sites[recipient].writes[key] = incoming_writes[key];
       test_containment(incoming_position, sites[recipient].release_position[key], published_group);
       if
       :: sites[recipient].release_position[key] && is_contained ->
          sites[recipient].quarantined_value[key] = 0;
          sites[recipient].release_position[key] = 0
       :: else
       fi
    :: else
    fi
  }
  sites[recipient].position[published_group] = incoming_position;
  if
  :: !is_stream -> sites[recipient].tombstone_horizon[published_group] = incoming_position
  :: else
  fi
}

inline publish_group(recipient, published_group) {
  replace_group(recipient, published_group);
  if
  :: sites[recipient].is_voter ->
     sites[recipient].readable_groups = sites[recipient].readable_groups | BIT(published_group);
     sites[recipient].shown_position[published_group] = incoming_position
  :: else
  fi;
  record_reconciliation(recipient);
  check_reported_position(recipient, promise_5_lag_not_understated);
  read_keys(recipient)
}

/* The sink's acknowledgement. Losing it could only prevent an admission, so it is not a step. */
inline record_reconciliation(sink) {
#if MAX_WIPES > 0
  other = SITE_OF(sites[sink].promise);
  if
  :: sites[sink].is_voter && IS_IN_EPOCH(sink, sites[sink].promise) && !HAS_QUARANTINE(sink) &&
     sites[other].role == SOURCE && sites[other].promise == sites[sink].promise &&
     sites[other].revision == sites[sink].revision ->
     sites[other].reconciled_sites = sites[other].reconciled_sites | BIT(sink)
  :: else
  fi
#else
  skip
#endif
}

#define COPY_OPTION(r, d, g) :: CAN_COPY(r, d, g) -> site = r; peer = d; item = g
inline copy_group() {
  printf("copy recipient=%d donor=%d group=%d\n", site, peer, item);
  incoming_writes[0] = sites[peer].writes[0];
  incoming_writes[1] = sites[peer].writes[1];
  incoming_position = sites[peer].position[item];
  merge_branches(site, peer);
  publish_group(site, item)
}

/* A repair whose keys arrive one by one, arbitrarily late, while other steps continue. */
#define BEGIN_REPAIR_OPTION(r, d, g) \
  :: partial_repair_count < MAX_PARTIAL_REPAIRS && !repair.position && CAN_COPY(r, d, g) -> \
     site = r; peer = d; item = g
inline begin_repair() {
  printf("begin repair recipient=%d donor=%d group=%d\n", site, peer, item);
  partial_repair_count++;
  repair.writes[0] = (GROUP_OF(0) == item -> sites[peer].writes[0] : 0);
  repair.writes[1] = (GROUP_OF(1) == item -> sites[peer].writes[1] : 0);
  repair.position = sites[peer].position[item];
  repair_recipient = site;
  repair_group = item;
  repair.branches = sites[peer].branches;
#ifdef WITHOUT_POSITION_OF_EMPTY_GROUP
  if
  :: IS_ABSENT(sites[site].writes[0], 0) && IS_ABSENT(sites[site].writes[1], 1) ->
     sites[site].position[item] = 0;
     sites[site].readable_groups = sites[site].readable_groups & ~BIT(item)
  :: else
  fi;
#endif
  repair_epoch = sites[peer].promise
}

#ifdef WITHOUT_POSITION_ORDER
#define IS_REPAIR_NEWER true
#else
#define IS_REPAIR_NEWER IS_AFTER(repair.position, sites[repair_recipient].position[repair_group])
#endif
#define IS_REPAIR_VALID \
  (repair.position && sites[repair_recipient].role != SOURCE && \
   IS_SESSION_EPOCH(repair_recipient, repair_epoch) && IS_REPAIR_NEWER)
#define IS_UNSTAGED(k) \
  (repair.writes[k] && repair.writes[k] != sites[repair_recipient].writes[k] && !HAS_BIT(repair_staged_keys, k))
inline stage_key() {
  printf("stage recipient=%d key=%d\n", repair_recipient, item);
  repair_staged_keys = repair_staged_keys | BIT(item);
#ifdef WITHOUT_STAGING
  sites[repair_recipient].writes[item] = repair.writes[item];
  read_keys(repair_recipient)
#endif
}

inline clear_repair() {
  repair.writes[0] = 0; repair.writes[1] = 0; repair.position = 0; repair.branches = 0;
  repair_recipient = 0; repair_group = 0; repair_epoch = 0; repair_staged_keys = 0
}

inline finish_repair() {
  printf("finish repair recipient=%d\n", repair_recipient);
  incoming_writes[0] = repair.writes[0];
  incoming_writes[1] = repair.writes[1];
  incoming_position = repair.position;
  sites[repair_recipient].branches = sites[repair_recipient].branches | repair.branches;
  publish_group(repair_recipient, repair_group);
  sites[repair_recipient].tombstone_horizon[repair_group] = incoming_position;
  clear_repair()
}
