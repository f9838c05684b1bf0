# Synchronous keys

## Problem

A failover loses the last fraction of a second of writes, purchases included. `WAIT` helps only clients that call it on the right connection, and
other clients can read the write before a sink has it.

## Design

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where to wait | Before the commit, as a second phase. It needs locks, and a sink would hold writes that the source lacks. | After it. The write is committed and streamed like any other, and only replies wait. |
| What counts | The sink's stream position. A promotion rolls back the changes of a group with a gap. Its complete position would refuse all writes until the whole fullsync ends. | A voter's acknowledgement, which now has the mask of its groups with a gap |
| Reads | Returning the unconfirmed value. A retried `SET NX` would report a purchase that a failover then loses. Returning the previous value needs a second version of each record. | The read waits for the confirmation of the version that it has seen. It needs no later one, so a hot key does not starve it. |
| How a follower or a new leader knows | Comparing each version with the sinks' stored positions. After a failover no key would be readable until a sink returns, nor would an expired key in a cut. A set of keys in the state is unbounded. | Each such write stores a mask of groups with unconfirmed writes, and the position before the oldest. Only a later version in such a group waits. |
| Which operations | A check of the declared keys. Scripts use others, and a failed `SET NX` is a read. | A wrapper observes the keyspace. Operations without a script or a matching key are not wrapped. |
| Forwarded writes | Waiting at the source, and then at the sink: two round trips | With one required sink, the forwarding sink is that one. |
| Latency metrics | Including the wait. The write p99 throttles fullsync, so 80 ms would slow the repair that these writes wait for. | They end at the local commit. |

The stream, the link and the sink's acknowledgement each wait up to 60 or 70 ms for a batch. An `AckRequest` behind the write flushes all three, at most every 5 ms per partition.

In simulated time, beside 100 other writes per second, a write takes 81 to 86 ms at a round trip of 80 ms, and 151 to 158 ms at 150 ms.
Without the sink's flush one took 208 ms at 150 ms. Latency was not measured on real processes.

## Removing a sink

"Every unforced promotion" failed on paper in one case: C alone confirms a write, `sink remove` drops C, and the source is lost before B has it. No promotion asks a removed site.
So the command first pauses C, and waits until another sink is complete through that time. Checking only that B is `streaming` would leave its lag as a window.

## An acknowledgement from a later epoch

The first version kept a write waiting through a change of epoch, and counted any sink that was past its position. Seed 100000019 fenced a source, and promoted it again
within the timeout from a fork without the write. Every position of the new epoch is past the old one, so the client got an acknowledgement for a lost write.
`LossWithinReportedWindow` found it. The end of its epoch now makes a write's outcome unknown.

## Writes without a client

An independent model's test found that `lost-writes apply` wrote such keys past the wrapper, so the source showed a value that an unforced promotion then lost.
Those writes now count as unconfirmed too. Expiry is the only other writer, and a sink's copy expires by itself after a promotion.

## False alarms of the checkers

Both new checkers first matched a value to the wrong write. The simulation took an applied lost write for its original, which has the same record.
`check` took a count that a rejoined source read from its successor for one of its own unanswered increments. A read now counts only if no later write explains it.
