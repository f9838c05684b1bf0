/* sink add and sink remove. */

#define HAS_REVISION(s, source) \
  (sites[s].is_voter && sites[s].promise == sites[source].promise && sites[s].revision == sites[source].revision)
#ifdef WITHOUT_COMMITTED_MEMBERS
#define IS_MEMBERSHIP_COMMITTED(source) true
#else
#define IS_MEMBERSHIP_COMMITTED(source) sites[source].is_revision_committed
#endif
/* The source learns of a majority in the step that completes it, which permits the most changes. */
inline commit_revisions() {
#if MAX_MEMBERSHIP_CHANGES > 0
  for (other : 0 .. SITE_COUNT - 1) {
    sites[other].is_revision_committed = sites[other].is_revision_committed ||
        (sites[other].role == SOURCE && IS_MAJORITY(COLLECT_SITES(HAS_REVISION, other), sites[other].members))
  }
#endif
  skip
}
#define LEARN_MEMBERS_OPTION(s, source, unused) \
  :: sites[source].role == SOURCE && sites[s].promise == sites[source].promise && IS_MEMBER(source, s) && \
     IS_AFTER(sites[source].revision, sites[s].revision) -> site = s; peer = source
inline learn_members() {
  printf("learn members site=%d source=%d\n", site, peer);
  copy_members(site, peer);
  record_reconciliation(site)
}

/* By a sink add or a sink reset at the source of a drill, the operator chooses that site's data. */
inline accept_drill_data(source) {
  if
  :: HAS_BIT(drill_epochs, sites[source].promise) ->
     drill_epochs = 0;
     drill_writes = 0
  :: else
  fi
}

/* sink add: the site follows as a learner. A site with a higher promise refuses. */
#define INVITE_OPTION(s, source, unused) \
  :: sites[source].role == SOURCE && !sites[source].raised_epoch && !IS_MEMBER(source, s) && \
     PROMISED_RANK(source) > PROPOSED_RANK(s) -> site = s; peer = source

inline invite_site() {
  printf("sink add source=%d site=%d\n", peer, site);
  accept_drill_data(peer);
  promise_epoch(site, peer)
}

#ifdef WITHOUT_REPAIR_BEFORE_ADDITION
#define CAN_ADD(s, source) (sites[s].promise == sites[source].promise)
#else
#define CAN_ADD(s, source) IS_CURRENT(s, source)
#endif
#define CHANGE_MEMBERS_OPTION(s, source, unused) \
  :: membership_change_count < MAX_MEMBERSHIP_CHANGES && s != source && \
     sites[source].role == SOURCE && !sites[source].raised_epoch && \
     (IS_MEMBERSHIP_COMMITTED(source) || forced_count < MAX_FORCED) && \
     (IS_MEMBER(source, s) || CAN_ADD(s, source)) -> site = s; peer = source
inline change_members() {
  printf("change members source=%d site=%d was_member=%d\n", peer, site, IS_MEMBER(peer, site));
  membership_change_count++;
  forced_count = forced_count + !IS_MEMBERSHIP_COMMITTED(peer);
  record_forced_command(peer, true); /* A removed site can diverge, as after a force. */
  sites[peer].is_revision_committed = false;
  sites[peer].reconciled_sites = 0;
  sites[peer].members = sites[peer].members ^ BIT(site);
  sites[peer].revision++
}
