# Automatic failover

## The problem

A lost source stopped all writes until an operator ran `promote`. Promoting after a timeout alone makes two writers in every long cut.
[The architecture](../../docs/internals/replication.md#automatic-failover) has the rules. Options were compared by reasoning unless a number is given.

## Where the lease is enforced

The first design let a voter refuse promises for 7.5 s after a grant. But a site also promises by gossip, by a partition's handshake and by force,
and each path would have needed the check. Instead the *successor* needs a lease too, and a site grants to one holder at a time.
Safety then does not depend on the promotion at all, and `model/lease.pml` lets any majority promote any site at any moment.

| Question | Rejected | Chosen |
|---|---|---|
| Who remembers a grant | The metadata leader, in memory. Each change of leader then costs a wait of 7.5 s, and a deposed leader keeps granting. | The metadata stores the holder, and a grant is a linearizable read. A renewal writes nothing. |
| When the wait starts | At the promise. It would follow the timeout: 17.5 s. | After 0.3 leases of silence, the vote is suspended. The source's next request undoes that. |
| A switchover | A release message from the source, which can be lost or overtake a renewal | The candidate's answers prove which sites are fenced, and its requests carry that. |
| Many source nodes | Each asks every site: 80 reads of the metadata per second at 40 nodes | Each asks the coordinator, whose next round serves all of them. |
| Learners | No vote. One cut would then stop writes during a refill. | A site without a stored vote waits 7.5 s, and then votes. That let two sites write, and was [reversed](../bugs/610-learner-grants-lease.md). |
| A source that sends but hears nothing | Its requests would keep the sinks from taking over, and it would have no lease. | A request says whether the recipient's last reply is recent. |
| A source that streams without a lease | The voter's usual refusal, "it still receives the stream", would block the failover. | An automatic candidacy yields only to a vote that has not expired. |
| The mode | Each node's configuration. Sinks with `automatic` beside a source with `manual` make two writers. | The source stores it with the members, and changes it in two steps. |
| `failover_max_lag` | The lag now, which forbids a late failover that loses nothing. The lag at the site's own last contact, which ignores leases from the other sink. | The lag now, less the shortest silence in the agreeing majority |

Witness sites, which would vote without data, are not built. A deployment needs three full sites.

## Results

Without any one of its seven rules, Spin finds two writers. `RemovedRuleTest` removes two of them from the server.

Reading found one fault that 150 seeds had not: a large value on a slow link delays the lease requests behind it, and the sinks replaced a healthy source.
A site now abstains while the source's data occupies its link. The source still refused writes meanwhile, until [bug 850](../bugs/850-large-value-delays-lease.md).
With all rules, it finds no violation in 33 million states (two promotions, three rounds) and 29 million (two rounds and a lost disk). Three promotions exceeded its memory.

`check --set replication.failover=automatic`, with nine nodes and the default timeout of 10 s, measured the time from the cut to `/readyz?role=source`:

| Host | Failovers, s | Other checks |
|---|---|---|
| 8 reserved CPUs, with forwarding | 11.5; 11.1; 11.2 | No violation |
| 20 CPUs at a load of 100 to 180 | **15.6**; 12.7; 11.5 | No violation |

An independent test with five sites found that concurrent candidacies can all withdraw, and leave the sites with different promises, whose ballots never formed a majority.
Each promise also restarted the silence, so the outage counted toward `failover_max_lag`. Both now refer to the last epoch that is not withdrawn.
`AutomaticFailoverTest.takesOverAfterOnlyTheOtherSinkHasPromisedAWithdrawnEpoch` reaches that state by dropping one reply, and fails if ballots name the promise.

## A sink's coordinator changes

In seed 632000064, the leader of a sink's partition 0 moved 10 s after the cut. Only that node had counted the silence, so its successor began again at 0.
After an expiry, the same move made the whole outage count as lag, and `failover_max_lag` then refused the failover for good. The suspected abstention for a busy link played no part.

| Option | Verdict |
|---|---|
| Tell every node of each request | 40 messages per second in a site of 40 nodes |
| The former coordinator passes its count on | Exact after a move, but useless after a crash |
| Every node counts from the stored suspension of the vote | Chosen. Any request would have ended it, so the count is a lower bound. |

A change before the suspension still costs the time that has passed. The suspension therefore comes after 0.3 leases instead of 0.5, which limits that to 1.5 s.
An unnecessary one costs two writes of the metadata, and the next request is granted all the same.

## A sink that was down

Release 0.4.0 left the failover to an operator if a needed sink *started* more than `failover_max_lag` after the loss of the source ([bug 851](../bugs/851-late-sink-blocks-failover.md)).
Its argument compared two runs in which B last heard the source five minutes ago, and C has just started:

1. The source and C both failed five minutes ago. A failover to B loses nothing.
2. B was cut off, and the source wrote with C's leases until both failed a moment ago. C stored none of those writes. A failover loses five minutes.

B and C had the same disks and messages in both. But that held only because a renewal wrote nothing, and C needs no time to tell the runs apart, only what the source knew about B.

| Option, compared by reasoning | Verdict |
|---|---|
| C stores the wall time of its grants every few seconds | A clock that steps forward in the reboot causes a failover beyond the limit. |
| C stores which sites the source was hearing, and borrows B's silence | It fails if B has restarted too. |
| C stores which sinks were within `failover_max_lag`, as the source measures it | Chosen. It needs no clock at a sink, and a write only when the list changes. |

The source stores each list in its own metadata first, whose revision orders the lists. Some ballot of any majority has granted the last lease, so the newest list among them is that lease's or a later one.
A site on that list was complete through `failover_max_lag` before that request. A ballot without a list proves nothing, because it may have granted below `cluster_version` 2; the rule of the silence then still applies.
A list with a lower revision only removes sites, since it is either a late message or comes from older disks.
