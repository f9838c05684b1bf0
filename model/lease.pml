/*
 * The lease of automatic failover. No step is mandatory and any majority may promote a site at any
 * time, so the searches include every cut, pause, delay and timeout. README.md has the invariant.
 */

#define SITE_COUNT 3
#define NO_SITE SITE_COUNT

#ifndef MAX_PROMOTIONS
#define MAX_PROMOTIONS 1
#endif
#ifndef MAX_ROUNDS
#define MAX_ROUNDS 2
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 0
#endif
#ifndef MAX_REPLACEMENTS /* 0 or 1 */
#define MAX_REPLACEMENTS 0
#endif

/* In ticks of a voter's clock: a lease on the slowest permitted clock, and the wait for its end. */
#define LEASE_TICKS 2
#ifdef WITHOUT_DRIFT_MARGIN
#define SUSPENSION_TICKS 1
#else
#define SUSPENSION_TICKS 2
#endif

#define MASK(site) (1 << (site))
#define IS_MAJORITY(mask) ((mask) == 3 || (mask) >= 5)

typedef Site {
  byte promise;            /* of its metadata */
  byte forked_epoch;       /* 0 once its partitions are fenced */
  byte fence_epoch;        /* the last that its partitions have promised; any request may prove it */
  byte holder;             /* of its vote */
  byte vote_epoch;
  bool suspended;
  byte suspension_ticks;   /* until its last grant has ended */
  byte stale_holder;       /* what a deposed metadata leader still sees */
  byte round_epoch;        /* 0 without a round of votes */
  byte round_ticks;        /* what is left of the lease that the round requests */
  byte round_votes;
  byte lease_epoch;
  byte lease_ticks;
  bool is_learner;
}

Site sites[SITE_COUNT];
byte source_of[MAX_PROMOTIONS + 2];
byte last_epoch = 1;
byte round_count;
byte wipe_count;
byte removed_site = NO_SITE; /* Its replacement has waited for a lease, and grants to the last source. */
byte last_writer_epoch = 1;
bool lease_excludes_two_writers = true;
hidden byte site_index;
hidden byte writer_count;
hidden byte backup_time_is_true;

#ifdef WITHOUT_LEASE
#define HAS_LEASE(site) true
#elif defined(WITHOUT_LEASE_EPOCH)
#define HAS_LEASE(site) (sites[site].lease_ticks > 0)
#else
#define HAS_LEASE(site) (sites[site].lease_ticks > 0 && sites[site].lease_epoch >= sites[site].forked_epoch)
#endif

#ifdef WITHOUT_RELEASE_EPOCH
#define MIN_FENCE_EPOCH(voter) 1
#else
#define MIN_FENCE_EPOCH(voter) (sites[voter].vote_epoch + 1)
#endif

#define IS_RELEASED(voter) \
  (sites[voter].holder != NO_SITE && sites[sites[voter].holder].fence_epoch >= MIN_FENCE_EPOCH(voter))

#define MAY_TAKE_VOTE(voter, site) \
  (sites[voter].holder == site || (sites[voter].suspended && sites[voter].suspension_ticks == 0) || IS_RELEASED(voter))

#ifdef WITHOUT_VOTER_GRANT
#define HAS_VOTE(voter) true
#else
#define HAS_VOTE(voter) (!sites[voter].is_learner)
#endif

/* Whether a backup of a source states the current time as its complete_through. */
#ifdef WITHOUT_BACKUP_LEASE
#define IS_BACKUP_CURRENT(site) true
#else
#define IS_BACKUP_CURRENT(site) HAS_LEASE(site)
#endif

#define HAS_NEW_VOTE(site) (removed_site != NO_SITE && site == source_of[last_epoch])
#define VOTES_OF(site) (sites[site].round_votes | (HAS_NEW_VOTE(site) -> MASK(removed_site) : 0))
#define HAS_CONFIRMED(site, epoch) (site == removed_site || sites[site].promise == (epoch))
#define MAY_PROMOTE(site, other_site) \
  (last_epoch <= MAX_PROMOTIONS && removed_site == NO_SITE && !sites[site].is_learner && !sites[other_site].is_learner)

inline check_writers() {
  writer_count = 0;
  for (site_index : 0 .. SITE_COUNT - 1) {
    writer_count = writer_count + (sites[site_index].forked_epoch != 0 && HAS_LEASE(site_index) -> 1 : 0)
  }
  lease_excludes_two_writers = writer_count <= 1;
  assert(lease_excludes_two_writers);
  for (site_index : 0 .. SITE_COUNT - 1) {
    last_writer_epoch =
      (HAS_LEASE(site_index) && sites[site_index].forked_epoch > last_writer_epoch
       -> sites[site_index].forked_epoch : last_writer_epoch)
  }
  for (site_index : 0 .. SITE_COUNT - 1) {
    backup_time_is_true =
      sites[site_index].forked_epoch == 0 || !IS_BACKUP_CURRENT(site_index) ||
      sites[site_index].forked_epoch >= last_writer_epoch;
    assert(backup_time_is_true)
  }
  skip
}

inline advance_time() {
  printf("advance time ticks=1\n");
  for (site_index : 0 .. SITE_COUNT - 1) {
    sites[site_index].suspension_ticks = (sites[site_index].suspension_ticks > 0 -> sites[site_index].suspension_ticks - 1 : 0);
    sites[site_index].lease_ticks = (sites[site_index].lease_ticks > 0 -> sites[site_index].lease_ticks - 1 : 0);
    sites[site_index].lease_epoch = (sites[site_index].lease_ticks > 0 -> sites[site_index].lease_epoch : 0);
#ifndef WITHOUT_REQUEST_TIME
    sites[site_index].round_ticks = (sites[site_index].round_ticks > 0 -> sites[site_index].round_ticks - 1 : 0);
#endif
  }
}

inline cast_vote(voter, site) {
  printf("grant vote voter=%d site=%d\n", voter, site);
  sites[voter].vote_epoch =
    (sites[voter].holder == site && sites[voter].vote_epoch > sites[site].round_epoch
      -> sites[voter].vote_epoch : sites[site].round_epoch);
  sites[voter].holder = site;
  sites[voter].suspended = false;
  sites[voter].suspension_ticks = 0;
  sites[site].round_votes = sites[site].round_votes | MASK(voter)
}

inline finish_round(site) {
  printf("obtain lease site=%d\n", site);
  sites[site].lease_epoch = sites[site].round_epoch;
  sites[site].lease_ticks = sites[site].round_ticks;
  sites[site].round_epoch = 0;
  sites[site].round_ticks = 0;
  sites[site].round_votes = 0;
  check_writers()
}

/* The site and other_site promise and answer. With third_answers, so does the remaining site. */
inline promote_site(site, other_site, third_answers) {
  last_epoch++;
  printf("promote site=%d with=%d all=%d\n", site, other_site, third_answers);
  source_of[last_epoch] = site;
  for (site_index : 0 .. SITE_COUNT - 1) {
    if
    :: third_answers || site_index == site || site_index == other_site ->
       sites[site_index].fence_epoch = last_epoch;
       sites[site_index].promise = last_epoch;
       sites[site_index].forked_epoch = 0
    :: else
    fi
  }
  sites[site].forked_epoch = last_epoch;
  check_writers()
}

inline wipe_site(site) {
  printf("wipe site=%d\n", site);
  wipe_count++;
  sites[site].is_learner = true;
  sites[site].promise = 1; /* It follows any source. */
  sites[site].round_epoch = 0;
  sites[site].round_votes = 0;
  sites[site].forked_epoch = 0;
  sites[site].holder = NO_SITE;
  sites[site].vote_epoch = 0;
  sites[site].suspended = true;
#ifdef WITHOUT_UNKNOWN_VOTE
  sites[site].suspension_ticks = 0
#else
  sites[site].suspension_ticks = SUSPENSION_TICKS
#endif
}

/* The steps of site, and those that it takes together with other_site. */
#define PAIR_STEPS(site, other_site) \
  :: d_step { sites[site].round_epoch != 0 && source_of[sites[other_site].promise] == site \
              && HAS_VOTE(other_site) && MAY_TAKE_VOTE(other_site, site) -> cast_vote(other_site, site) } \
  :: d_step { sites[site].round_epoch != 0 && sites[other_site].stale_holder == site -> \
              printf("grant stale vote voter=%d\n", other_site); \
              sites[site].round_votes = sites[site].round_votes | MASK(other_site) } \
  :: d_step { site != other_site && MAY_PROMOTE(site, other_site) -> promote_site(site, other_site, false) }

#define SITE_STEPS(site) \
  PAIR_STEPS(site, 0) PAIR_STEPS(site, 1) PAIR_STEPS(site, 2) \
  :: d_step { MAY_PROMOTE(site, site) -> promote_site(site, site, true) } \
  :: d_step { sites[site].promise < last_epoch && site != removed_site -> \
              printf("hear of epoch site=%d\n", site); sites[site].promise++ } \
  :: d_step { source_of[sites[site].promise] == site && round_count < MAX_ROUNDS -> \
              printf("request votes site=%d\n", site); round_count++; \
              sites[site].round_epoch = sites[site].promise; \
              sites[site].round_ticks = LEASE_TICKS; sites[site].round_votes = 0 } \
  :: d_step { sites[site].round_epoch != 0 && IS_MAJORITY(VOTES_OF(site)) -> finish_round(site) } \
  :: d_step { !sites[site].suspended -> \
              printf("suspend vote voter=%d\n", site); \
              sites[site].suspended = true; sites[site].suspension_ticks = SUSPENSION_TICKS } \
  :: d_step { sites[site].is_learner && site != removed_site && \
              HAS_CONFIRMED(0, last_epoch) && HAS_CONFIRMED(1, last_epoch) && HAS_CONFIRMED(2, last_epoch) -> \
              printf("admit site=%d\n", site); sites[site].is_learner = false } \
  :: d_step { MAX_REPLACEMENTS > 0 && removed_site == NO_SITE && wipe_count == 0 && sites[site].promise < last_epoch && \
              sites[site].lease_ticks == 0 && sites[site].round_ticks == 0 -> \
              printf("replace site=%d\n", site); removed_site = site } \
  :: d_step { wipe_count < MAX_WIPES -> wipe_site(site) }

active proctype deployment() {
  d_step {
    for (site_index : 0 .. SITE_COUNT - 1) {
      sites[site_index].promise = 1;
      sites[site_index].vote_epoch = 1;
#ifndef WITHOUT_READ_INDEX
      sites[site_index].stale_holder = NO_SITE;
#endif
    }
    sites[0].forked_epoch = 1;
    sites[0].lease_epoch = 1;
    sites[0].lease_ticks = LEASE_TICKS
  }
  do
  :: d_step { advance_time(); skip }
  SITE_STEPS(0) SITE_STEPS(1) SITE_STEPS(2)
  od
}
