# A sink that is added again served values that a promotion omitted

## The problem

Site C is removed, and is added again with its data while B is cut off. C was still a voter, so it served the stream at once.
B knew two members, and one of two sites is promoted alone. Its promotion needed no `--force` and lacked what C had served.
Empty, seeded and reset sites were safe: they are learners, and their admission waits until the addition is stored.

The simulation missed it because any `sink remove` switched `PromotionKeepsShownWrites` off for the rest of the run.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The sink decides from its own list of members | A removed site is never told of its removal, so its list still calls it a member. Reports and sessions also race. |
| Make it a member first, and stream afterwards | It is then a donor before its repair. The epoch of a drill could win a promotion (bug 486). |
| Make it a learner | A learner has shown nothing, so no key would be quarantined, and it has no vote. |
| **The source marks each session as joining** | Chosen. The sink stores its shown positions and stops serving in the entry that answers `Open`, so before any change of that session. |

The source ends a session when the mark changes. The sink serves again in a session without it, once no group has diverged. Otherwise it would show
a state that it had only received and that the repair takes back, without a quarantine. The price: such a site answers `LOADING` until it is an exact copy, as a new one does.

## When the mark ends

The commit of the membership cannot decide that. A forced addition may never be committed, and the commit of a second site needs that site's vote.
So a member has a flag, `confirmed`, which learners and voters share (`AdditionRules`).

One more rule was needed. A adds C, B stores that, and A is lost before it hears so. B is promoted with C's vote, but no majority of A and B reports
to it, so C would serve nothing until A returns. A has made the change, so it counts without a report. That holds only for two previous members:
with more, a later revision without C can exist at a third one.

## The checker

A removal now exempts only the removed site, and only for writes before its next `sink add`. Without the fix it fails three cases of `JoiningSinkTest`.
What a site serves between its removal and its addition is an [unavoidable limit](../../docs/reference/limits.md#unavoidable-limits).
