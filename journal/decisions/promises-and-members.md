# Promises and members

## The problem

A site used to promote itself by one local commit, a *claim*, and the others compared claims afterwards: by the last followed epoch
behind each, by who had streamed to whom for 3 s, and by handovers that their target had not seen. Five rules decided, and each fix added one.
They still let a site that was promoted in a drill depose the source after `sink add` (bug 486), refused a sink that had missed a reset (320), and let a
refilled sink serve older values than before its disks were lost (7). Copy-then-fork also needs something that claims cannot give:
the other sites must stop *before* the candidate chooses its state.

## The decision

The sites run the first phase of Paxos, with the metadata group as each acceptor's disk. The higher epoch always wins. The rules are pure functions of the
metadata document (`PromiseRules`, `SourceRules`), and each step is a compare-and-set, so a message may be late or repeated, and two nodes may drive at once.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who drives a promotion? | A stored candidacy. The leader of partition 0 drives it, since it receives the other sites' messages anyway. | The command's node: its crash after a promise leaves no source. The metadata leader: each report would need a second hop. |
| Where are the answers kept? | Nowhere. Frozen partitions repeat them, in pages of 32, and the driver asks again every 3 s. That also replaces a lost donor. | In the metadata: 256 partitions times 64 positions per site, in a document that is rewritten whole. |
| How does a partition enter an epoch? | Only from the site's directive. | From a packet: the partitions of one site could then follow different sources, which is what the claim gate patched. |
| Who promises first in a switchover? | The drained source, and only while its drain lasts. Until then a failure costs nothing, because the drain expires. | The source commits the target's epoch unasked, as before: it then hands over for a command whose node has died (bug 27). |
| A candidate that stays silent after the source's promise | No source until it returns or an operator promotes. | The source promotes itself after a timeout. The candidate may have forked and be taking writes, so this is automatic failover without a lease. A second round before the fork only moves the moment at which one lost message decides. |
| A candidate that is refused | It marks its epoch as withdrawn, which it may do only before its first fork. The flag spreads with the known epochs. | Forgetting the epoch: a delayed request could still make a site promise it, and nothing would tell the source that it may pass it. |
| When may an emptied sink be admitted by itself? | If it was reconciled in an epoch at or above every known forced one, and since the last change of the members. | A set that each fork empties: every promotion during a refill then needs a reset. A flag "some command was forced": it never clears. |
| Who starts an admission? | The learner, once it is exact. The source's round of questions then follows the loss of the disks by construction. | The source, from periodic reports: it must prove that each report is younger than the loss. |

## What working through the scenarios changed

| First version | Scenario | Now |
|---|---|---|
| A site ignores every epoch of a site that it has removed. | A source that was cut off removes its successor. After the cut it accepted writes for ever. | An epoch that a majority has promised is accepted. It shows that no majority had stored the removal. |
| Every `--force` marks its epoch as forced. | The runbook forces a failover from a source that answers but has lost most replicas. That site then needed a reset after its refill. | If the unforced quorum is met, the epoch is not marked. |
| The source stores the operator's consent to a reset. | A promotion during the reset dropped it, and the sink waited for a second one. | The sink stores that it was reset. |
| Every learner waits for all other members. | A reset sink served nothing while the other sink was cut off. | A site that was reset has kept its promise, so nobody needs to vouch for it. |
| A site promises any epoch that a member reports. | An emptied source, refilled from its predecessor, took its own former epoch and called itself the source. | A learner ignores epochs that name it. |
| A new epoch exceeds the promises that the probe has found. | A target that had stored a switchover's candidacy refused the other sink's lower epoch. | It exceeds stored candidacies too. |
| Any site that takes itself for the source can remove a sink. | An emptied initial source removed the current source, and refused its connections from then on. | A site without an epoch refuses `sink remove`. |

## Differences from the model

- The model's sink learns a promise only from its candidate. Here any member passes it on, so a source that reaches only a third site is fenced too.
- Learners count toward a raise if no member is missing. Otherwise a sink that lost its disks after promising a raise, and promised it again, never got a stream.
- A raise is refused if a site knows a higher epoch that is not withdrawn. That stands in for comparing positions, and needs no answers of partitions.
- A site that has never been a voter needs no reset, and no answer from others like it, so sites can start one by one. It does need the voters' answers:
  a source that was cut off takes a site for new although its successor has admitted it.
- A joining site becomes a member before it serves, and a majority of the others must have stored that. A seed of the simulation showed a promotion without force that lacked what such a site had served.
- An addition is committed only when a majority of the previous members has stored it too, so an isolated source cannot gain a majority by adding sites.

## Costs

A promotion of an isolated sink of three now needs `--force`, and a forced one replaces a working source. A switchover needs a majority of the sites.

The promises add about one round trip to each change of source. These are milliseconds of simulated time for three seeds, with three nodes and two partitions per site, and round trips
of 80 ms to the new source, 150 ms to the other sink and 100 ms between the sinks:

| Time without a site that accepts writes | Claims (0.3.0) | Promises |
|---|---|---|
| `switchover` | 440 to 500 | 640 to 760 |
| `promote` beside a reachable source | 580 | 700 to 880 |
| `promote` after the source's connections were reset, from the command on | 820 to 860 | 1,340 to 1,380 |

A drained source could send its partitions' answers with its promise, which would save the round trip. That was not tried.
