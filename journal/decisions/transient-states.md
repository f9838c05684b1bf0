# Operator commands and transient states

## The problem

Three runs of the test suite each failed one system test, in which a command met a state that would have ended by itself.
The last was `promote` right after the source was killed: "partition 32 of site-c has no leader", with the advice to use `--force`.

That partition had a leader. It is the only replica of its group, and its node logged no change of leadership. The message was printed for any missing
answer, and 32 is the first partition of the probe's second page. A page has 3 s, its partitions 2 s, and the whole probe had 2.5 s.
So one late page was final: the site got no second request.

What delayed that page is not known, because the run kept no timings. In four instrumented runs, three of them on two busy cores, no page took
1 s and no JVM paused for more than 0.4 s. Two guesses were wrong: no large value is in partition 32, and the link's lowest rate carries a page in time.
A stall of one partition's thread, or a pause of the process, gives the same refusal in the simulation.

## The rule

A site whose link is connected is running, whatever its requests do. A command waits up to 15 s for it.

| Command | Transient state | Before | Now |
|---|---|---|---|
| `promote`, `switchover`, `restore` | A needed site is stalled | Refused after 2.5 s (10 s for a restore) | 15 s while connected, otherwise 10 s |
| The same | One round lacks an answer late in a long catch-up | Failed at once | The timeout counts only uninterrupted refusals |
| `promote --force` | A sink is stalled or reconnecting | Left out, so its values were lost and quarantined | 15 s while connected, otherwise 2.5 s |
| `switchover`, a drain | The target's sessions restart | Refused after 3 s | 15 s, unless it is paused, refused or unreachable |
| `sink remove`, `sink add` | A member is stalled; this site's promotion is finishing | Failed after 5 s; refused at once | 15 s more |
| `sink add` | The site has promised this source's raise | Advised `--force` | The report is compared with a later document |
| `sink reset` | One partition misses the key count | Advised `--force` | Asked again |
| `lost-writes`, `verify`, `fullsync` | The epoch is raised; the rejoin is ending | Failed | The partition answers `RETRY`, and the caller repeats the request |
| `backup` | The epoch is raised | Failed at its end | Copies the earlier partitions again, without their stored files |

A repeated `apply --overwrite` needed more. The sink took a raised epoch for another source, which may have applied an unanswered group, and so refused it.
Only the source knows which epochs are its raises, so the sink now sends the epoch of its first attempt.

Repeating whole commands in the CLI was rejected: the HTTP API would keep the failures, and a drain that has timed out must not stop writes again.

The price: a refusal for a lost site takes 10 s instead of 2.5 s, and one for a target that is far behind 15 s instead of 3 s.

## Late failovers on starved CPUs

With `failover_timeout = "4s"`, 3 of 18 failovers on a starved host took 10 to 18 s. Their logs were not kept, so the simulation was given the same timeout, and a random delay for some tasks at both sinks.

| Longest delay of a task, three nodes per site | 10 ms | 60 ms | 120 ms | 200 ms | 300 ms | 400 ms |
|---|--:|--:|--:|--:|--:|--:|
| Both votes have expired, s | 3.9 | 4.0 | 4.0; 4.0 | 4.5 | 4.0; 4.0 | 5.3; 4.9 |
| A sink is the source, s | 4.4 | 5.1 | 5.9; 5.9 | 7.1 | 10.6; 9.1 | 14.7; 11.1 |

The time after the expiry grows in proportion to the delay. No candidacy was withdrawn, no rival started, and no step dominated: the ballot, the probe, the promises and the fork are sequential, and each crosses threads and nodes several times.
So the delay of tasks alone explains such times, and nothing was changed. That the real runs had no further cause is not proved. Nor is the cause of the late page above known.

## What the new timings revealed

| Bug | Fix |
|---|---|
| A removed site kept its open connections, so its requests were served and the replies dropped. It reported that the others "do not answer". | The gateway closes them, and the message names the refused handshake. |
| Then a report from before a removal could still be the last one. It made the site a member after a drill, and the drill's epoch deposed the source. | Only a report that knows of the addition counts. |
| A source ratified its epoch with a sink that it was resetting. That sink promised as a learner, so the raise had no majority and the sink no stream. | A sink with a pending reset does not count. |
