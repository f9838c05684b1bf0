# Wrong answers that the benchmark counted

`bench` counted 65 and 25,135 wrong answers [under overload](../measurements/node-throughput.md), and 3,255 in a
[failover of 40 nodes](../measurements/separate-machines.md#faults-at-40-nodes). Both had a plausible explanation, but no answer had been examined.
Both were reproduced with a temporary generator that logged and classified every wrong answer. Neither violates a promise.

## Writes that take effect after their timeout

The reproduction used three source machines with 2 cores and TLS, 8,000 keys, `zipf`, and a write timeout of 400 ms instead of 30 s.
An answer is explained if a write of that key had timed out with exactly that value. For a hash, each field must come from
such a write or from one permitted version.

| Generator | Writes/s | Attempts with an unknown outcome | Wrong answers | Explained | Final mismatches |
|---|---|---|---|---|---|
| Retries on a new connection | 7,000, beside another generator's preload | 2,828,532 | 4,728 | 4,728 | 3 |
| Waits until the node closes the old one | 7,000 | 0 | 0 | | 0 |
| The same | 18,000 | 147,280 | 0 | | 0 |

The retries also sustained the overload. A run on one starved machine showed a second error: 1,481 final
mismatches without a wrong answer. Almost no write had been acknowledged, yet the comparison required them all.

| Option | Verdict |
|---|---|
| Accept the value of any write that timed out | Rejected. It would hide a stale read of that value for the rest of the run. An exact model needs a linearization search, since a late `HSET` mixes versions. |
| No timeout | Rejected. One silent node would stop all writes of the generator. |
| Half-close the connection, and send no write of its keys until the node closes it | Chosen. The check of reads is unchanged. The keys of a machine that never returns stay unwritten until TCP gives up. |

The preload still retries on a new connection.

### Should a node discard the input of a closed connection?

With the server paused by SIGSTOP, a client pipelined ten `SET`s of 3 KB, closed or reset the socket, and sent one
`SET` of the same key on another. Ten trials each:

| An old write was the last | After a close | After a reset |
|---|---|---|
| Valkey 9.1.0 | 10 | 0 |
| Headwater, one node with `node.cores = 4` | 5 | 10 |

Valkey executed 160 of the 200 old writes, so at least 60 after a reset; there they preceded the new write. Neither server orders
two connections. A Headwater node drops a connection's unsubmitted commands once it has closed the socket. Detecting a reset
earlier would narrow the race without removing it, since the reset itself can be delayed, and input before a close must
run for clients that half-close. The node is unchanged, and `docs/using/commands.md` states the consequence.

## Reads at a former source

The generator kept reading at the former source through a power loss, a promotion and the failback, while a script polled `lost-writes list`.

| Nodes per site | Wrong answers | At the former source, with a key in the list | At other sites | Keys in the list | Final mismatches |
|---|---|---|---|---|---|
| 3 | 3,163 | 3,163 | 0 | 293 | 0 |
| 40 | 8,195 | 8,195 | 0 | 559 | 0 |

They began when the former source served reads again, and ended within a second of `lost-writes apply`. With 40 nodes they
concerned 211 keys, and each was an earlier version of its key. That is the documented rollback of unreplicated writes.
The generator still counts them: it has no notion of a promotion, and `check` covers that case.

The first count had no examples because only the final report held them. The progress output now prints them too.
