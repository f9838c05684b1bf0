/*
 * The synchronous keys of one slot group, across promotions without force and changes of the
 * members. No step is mandatory. README.md has the invariants.
 */
#define SITE_COUNT 3

#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef MAX_PROMOTIONS
#define MAX_PROMOTIONS 1
#endif
#ifndef MAX_MEMBERSHIP_CHANGES
#define MAX_MEMBERSHIP_CHANGES 0
#endif
#ifndef INITIAL_MEMBERS
#define INITIAL_MEMBERS 7
#endif

#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define COUNT_BITS(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2))
#define IS_MAJORITY(mask, members) (2 * COUNT_BITS((mask) & (members)) > COUNT_BITS(members))
#define COLLECT_SITES(TEST, a) (TEST(0, a) | TEST(1, a) << 1 | TEST(2, a) << 2)

typedef Site {
  byte promise;
  bool is_source;
  byte data_epoch;
  byte writes;             /* The writes that its state reflects. */
  byte unconfirmed_writes;
  bool is_fork_unconfirmed;
  byte members;
  byte joining_sites;
  byte revision;           /* 16 * epoch + counter */
  bool is_revision_committed;
}

Site sites[SITE_COUNT];
byte last_epoch = 1;
byte write_count, membership_change_count;

/* Specification: by epoch, what its source has shown as present, and as absent. */
byte shown_writes[MAX_PROMOTIONS + 2];
byte dropped_writes[MAX_PROMOTIONS + 2];
byte inherited_absences[MAX_PROMOTIONS + 2];
byte minority_epochs;
byte removal_revision[SITE_COUNT];

hidden byte cursor, newest, donor, is_separate;
hidden byte synchronous_writes_survive, dropped_writes_stay_dropped;

#define CHECK(name, condition) name = (condition); assert(name)

#define IS_CURRENT(s, source) \
  (sites[s].data_epoch == sites[source].data_epoch && sites[s].writes == sites[source].writes)
#define SINKS_OF(source) (sites[source].members & ~BIT(source))
#define HAS_REVISION(s, source) \
  (sites[s].promise == sites[source].promise && sites[s].revision == sites[source].revision)
#define IS_COMMITTED(source) sites[source].is_revision_committed
#define IS_FOLLOWER(s, source) \
  (s != source && sites[source].is_source && sites[s].promise <= sites[source].promise && \
   HAS_BIT(sites[source].members | sites[source].joining_sites, s) && HAS_BIT(sites[s].members, source))

inline write_key(source) {
  write_count++;
  printf("write site=%d write=%d\n", source, write_count);
  sites[source].writes = sites[source].writes | BIT(write_count);
  sites[source].unconfirmed_writes = sites[source].unconfirmed_writes | BIT(write_count)
}

/* A reply of the source acknowledges or shows its state. */
inline show_state(source) {
  printf("show site=%d writes=%d\n", source, sites[source].writes);
  sites[source].unconfirmed_writes = 0;
  sites[source].is_fork_unconfirmed = false;
  shown_writes[sites[source].promise] = sites[source].writes;
  dropped_writes[sites[source].promise] = inherited_absences[sites[source].promise]
}

#define MAY_SHOW(source) \
  (sites[source].is_source && \
   ((!sites[source].unconfirmed_writes && !sites[source].is_fork_unconfirmed) || \
    !(SINKS_OF(source) | sites[source].joining_sites) || \
    (IS_COMMITTED(source) && (COLLECT_SITES(IS_CURRENT, source) & SINKS_OF(source)))))

inline follow_source(s, source) {
  printf("follow site=%d source=%d\n", s, source);
  sites[s].promise = sites[source].promise;
  sites[s].is_source = false;
  sites[s].members = sites[source].members;
  sites[s].joining_sites = 0;
  sites[s].revision = sites[source].revision
}

inline copy_state(s, source) {
  printf("copy site=%d source=%d\n", s, source);
  sites[s].data_epoch = sites[source].data_epoch;
  sites[s].writes = sites[source].writes;
  sites[s].unconfirmed_writes = 0;
  sites[s].is_fork_unconfirmed = false
}

inline change_members(s, source) {
  printf("change members source=%d site=%d was_member=%d\n", source, s, HAS_BIT(sites[source].members, s));
  membership_change_count++;
  sites[source].revision++;
  removal_revision[s] = (HAS_BIT(sites[source].members, s) -> sites[source].revision : removal_revision[s]);
  sites[source].members = sites[source].members ^ BIT(s);
  sites[source].joining_sites = sites[source].joining_sites & ~BIT(s);
  sites[source].is_revision_committed = false
}

#define MAY_CHANGE(s, source) \
  (s != source && sites[source].is_source && IS_COMMITTED(source) && membership_change_count < MAX_MEMBERSHIP_CHANGES)

#ifdef WITHOUT_COPY_BEFORE_REMOVAL
#define HAS_OTHER_COPY(s, source) true
#else
#define HAS_OTHER_COPY(s, source) \
  (SINKS_OF(source) == BIT(s) || (COLLECT_SITES(IS_CURRENT, source) & SINKS_OF(source) & ~BIT(s)))
#endif

/* The barrier permits later writes, but only a member can confirm those, and a removal moves it. */
#ifdef WITHOUT_CATCH_UP_BARRIER
#define HAS_CAUGHT_UP(s, source) (sites[s].data_epoch == sites[source].data_epoch)
#else
#define HAS_CAUGHT_UP(s, source) IS_CURRENT(s, source)
#endif

/* An addition also needs the other of two members, which can be promoted alone. */
#define IS_COMMIT_QUORUM(source) \
  (COLLECT_SITES(HAS_REVISION, source) & sites[source].members) == sites[source].members || \
  (sites[source].members == 7 && (sites[source].revision & 15) == 0 && IS_MAJORITY(COLLECT_SITES(HAS_REVISION, source), 7))

#ifdef WITHOUT_FORCE_FOR_UNCONFIRMED
#define MAY_CONTINUE(c) true
#else
#define MAY_CONTINUE(c) \
  (!sites[c].unconfirmed_writes || sites[c].promise == sites[c].data_epoch)
#endif

/* other_site answers. If it is the candidate, that has two members, and is promoted alone. */
#define MAY_PROMOTE(c, other_site) \
  (last_epoch <= MAX_PROMOTIONS && !sites[c].is_source && HAS_BIT(sites[c].members, c) && \
   (c == other_site -> COUNT_BITS(sites[c].members) == 2 && MAY_CONTINUE(c) \
                     : HAS_BIT(sites[c].members, other_site) && HAS_BIT(sites[other_site].members, c) && \
                       HAS_BIT(sites[other_site].members, other_site)))

inline promote_site(c, other_site) {
  last_epoch++;
  printf("promote site=%d with=%d\n", c, other_site);
  newest = (sites[other_site].revision > sites[c].revision -> other_site : c);
  donor = (sites[other_site].data_epoch > sites[c].data_epoch ||
           (sites[other_site].data_epoch == sites[c].data_epoch && sites[other_site].writes > sites[c].writes)
           -> other_site : c);
  /* A removed site is not told so. Its promotion is that of a separate deployment. */
  is_separate = sites[newest].revision < removal_revision[c];
  for (cursor : 1 .. last_epoch - 1) {
    if
    :: !is_separate && (!HAS_BIT(minority_epochs, cursor) || sites[c].promise >= cursor) ->
       CHECK(synchronous_writes_survive, !(shown_writes[cursor] & ~sites[donor].writes));
       CHECK(dropped_writes_stay_dropped, !(dropped_writes[cursor] & sites[donor].writes))
    :: else
    fi
  }
  minority_epochs = minority_epochs | (c == other_site) << last_epoch;
  inherited_absences[last_epoch] = (BIT(write_count + 1) - 2) & ~sites[donor].writes;
  sites[other_site].promise = last_epoch;
  sites[other_site].is_source = false;
  sites[c].promise = last_epoch;
  sites[c].is_source = true;
  sites[c].data_epoch = last_epoch;
  sites[c].writes = sites[donor].writes;
  sites[c].members = sites[newest].members;
  sites[c].joining_sites = 0;
  sites[c].revision = 16 * last_epoch;
  sites[c].is_revision_committed = false;
#ifndef WITHOUT_FORK_CONFIRMATION
  sites[c].is_fork_unconfirmed = c != other_site
#endif
}

#define PAIR_STEPS(s, source) \
  :: d_step { IS_FOLLOWER(s, source) && !HAS_REVISION(s, source) -> follow_source(s, source) } \
  :: d_step { IS_FOLLOWER(s, source) && sites[s].promise == sites[source].promise -> copy_state(s, source) } \
  :: d_step { MAY_CHANGE(s, source) && HAS_BIT(sites[source].members, s) && HAS_OTHER_COPY(s, source) -> \
              change_members(s, source) } \
  :: d_step { MAY_CHANGE(s, source) && !HAS_BIT(sites[source].members, s) -> \
              printf("sink add source=%d site=%d\n", source, s); \
              sites[source].joining_sites = sites[source].joining_sites | BIT(s) } \
  :: d_step { MAY_CHANGE(s, source) && HAS_BIT(sites[source].joining_sites, s) && HAS_CAUGHT_UP(s, source) -> \
              change_members(s, source) } \
  :: d_step { MAY_PROMOTE(s, source) -> promote_site(s, source) }

#define SITE_STEPS(source) \
  PAIR_STEPS(0, source) PAIR_STEPS(1, source) PAIR_STEPS(2, source) \
  :: d_step { sites[source].is_source && write_count < MAX_WRITES -> write_key(source) } \
  :: d_step { MAY_SHOW(source) -> show_state(source) } \
  :: d_step { sites[source].is_source && (IS_COMMIT_QUORUM(source)) -> sites[source].is_revision_committed = true }

active proctype deployment() {
  d_step {
    for (cursor : 0 .. SITE_COUNT - 1) {
      sites[cursor].promise = 1;
      sites[cursor].data_epoch = 1;
      sites[cursor].members = INITIAL_MEMBERS;
      sites[cursor].revision = 16
    }
    sites[0].is_source = true
  }
end:
  do
  SITE_STEPS(0) SITE_STEPS(1) SITE_STEPS(2)
  od
}
