# Independent test of release 0.4.0

A model that wrote none of the code tested three builds of the release archive for an hour. It found no loss outside a reported window and no wrong answer.
It found one stall, which is fixed, and eight gaps in the manual.

## Method

The sites came from `headwater init`, with TLS and users, and ran as processes on one machine whose load average was 100 to 325 on 20 CPUs. So times are rough.
Nodes had 640 MiB and, to save CPU time, no optimizing compiler. A TCP proxy between each pair of nodes of different sites added 80 or 150 ms, and stalled one or both directions.
The recorder and checker share no code with `headwater check`, and are not in the repository.

At every site, redis-py clients ran a script on 16 slots, with forwarding on and the library's repetition off. The script appends the request's identifier to a list, and changes or deletes a string, hash fields and a sorted set.
So the final list gives the order of the writes, and a model computes the state after each one. Five slots had collections of 12,000 members, and four a synchronous key.
Other clients overwrote and deleted 6,000 keys of 1 KB, against a queue of 3 or 12 MiB. ioredis, Lettuce and Jedis ran the manual's purchase and trade scripts, and repeated a failed step at a random site. The first run had only ioredis.

| Promise | Check |
|---|---|
| An acknowledged write survives. | It is in the final list at its acknowledged index. Writes, and reads at the source, see all earlier acknowledged writes. |
| Sinks converge exactly. | All keys and values, read by a client, are equal at all sites. `verify` agrees. |
| Transactions are whole. | Each read of a slot's six keys equals a state of the model. |
| Reads never go back; a forwarding client reads its own writes. | No reply at a site is older than an earlier one there. |
| A promotion loses only its window, and nothing that a sink has served. | A lost state was seen only at the former source. A lost write lies in the window, and `lost-writes list` names its key. |
| The lag is never too low. | A read has every write acknowledged before an earlier `complete_through`. |
| A forwarded write runs at most once. | No identifier appears twice, and none that got `NOREPLICAS` or `CLUSTERDOWN`. |
| A synchronous key's state survives once it is shown. | No write or transactional read of such a slot shows a lost state. |
| Automatic failover leaves one source. | No lost write began after its replacement was acknowledged. |
| The recipes stay correct. | Gold adds up, every item has exactly one owner, and all outboxes are empty. |

The checker detected all nine corruptions that were injected into a recorded history. The checks of the window's end, the lost-write list, two sources and convergence were not seen failing.

## Recorded runs

| Scenario | Nodes per site | Faults |
|---|---|---|
| Manual | 3, 3, 3 | Crashes, an empty disk, a broken path with a paused relay node, a cut of 30 s with overflow, crashes in the catch-up, promotion of the sink that lags more, failback, switchover, a crash of two whole sites |
| Automatic | 3, 3, 3 | Two source nodes without links; failovers after a cut with crashes at both sinks, a one-way cut and a paused source |
| Repairs | 1, 1, 1 | Six promotions after an interrupted fullsync; in three, the candidate is killed |
| Relays | 1, 1, 1, 1 | `max_direct_sinks = 1`; four switchovers and four automatic failovers over broken paths |
| Zones | 6, 1, 3; then 6, 3 | A lost zone, which the second run evacuates; an emptied sink; promotion beside a running source; failback with a zone down |

| Scenario | Build | Acknowledged writes | Reads | Errors | Writes lost in a window | Purchases with a trade |
|---|---|---|---|---|---|---|
| Manual | `fb972c29` | 29,626 | 47,787 | 1,617 | 133 | 1,042 |
| Automatic | `fb972c29` | 12,073 | 25,826 | 1,181 | 550 | 1,388 |
| Repairs | `fb972c29` | 21,937 | 43,581 | 2,932 | 10,861 | 1,311 |
| Relays | `fb972c29` | 18,695 | 51,457 | 1,086 | 1,054 | 1,565 |
| Zones | `fb972c29` | 11,255 | 20,838 | 1,455 | 1,307 | 803 |
| Zones | `49945a08` | 9,378 | 11,950 | 1,106 | 1,146 | 991 |
| Repairs | `49945a08` | 22,586 | 45,284 | 2,880 | 10,594 | 1,346 |
| Manual | `4865da40` | 13,533 | 26,351 | 1,505 | 155 | 1,188 |
| Automatic | `4865da40` | 12,326 | 25,554 | 938 | 481 | 1,618 |
| Repairs | `4865da40` | 23,418 | 46,976 | 3,047 | 10,990 | 1,478 |
| Relays | `4865da40` | 17,691 | 49,868 | 1,102 | 1,155 | 1,398 |
| Total | | 192,518 | 395,472 | 18,849 | 38,426 | 14,128 |

No run violated a promise. The 14 automatic failovers took 10.8 to 13.2 s, against a promised 15 s.

Two alarms were faults of the test. One asked a paused node for its status. In the first run of Repairs, 75 items were duplicated, because the client delivered an item after `send.lua` had answered `not owned`.
The later clients repeat that step, and the test requires each such answer to come from a former source that has not rejoined. All did. The recipe did not warn of this stale answer.

## Scenarios aimed at the last changes

Each ran once. The last three ran on `49945a08`, and the others on `fb972c29`.

| Change | Scenario | Result |
|---|---|---|
| Link failover | One or two of three nodes lose their links. | The stall below |
| Retained snapshot and queue | 80,000 edits of 3,000, 10,000 or 16,000 keys of 2 KB in a cut, with a queue of 24 MiB | Sinks exact after 5 to 9 s; `queue_bytes` at most 17.7 MB; `pending_writes` never too low |
| Fullsync progress | The same catch-ups | It rose steadily at the source, and trailed at the sink. |
| Failover timer | Six cuts of 5.5 s with paused sink nodes; a round trip of 0.9 s; a cut in which each sink node is paused in turn | No failover; no refused write; failover after 12.9 s |
| Metadata traffic | 24 concurrent `node add` with a crash, then 24 `node remove` | All took effect, with distinct identifiers. |
| Heap size | 24 values of 16 MiB, half of them forwarded, through a relay of five nodes with one replica | No error, and all sites equal |
| Admission | A sink is emptied while a new site is seeded (`fb972c29`); the same after a forced promotion has lost a value that it served | Admitted by itself; served nothing until `sink reset` |
| A site added after a switchover | Its `initial_source` names the former source. | It joined. |
| Catch-up controller | A repair of 150 MB beside unthrottled pipelined reads, with `node.cores = 1` | Exact after 18 s |

## The stall

Two of a site's three nodes lost their links, and the third kept its own. Their partitions then replicated nothing for over a minute, and refused synchronous keys, although the site was idle.
The cause was the delay of 60 s that [leader placement](../decisions/leader-placement.md) had added for overloaded sites. With automatic failover, the source kept its lease meanwhile, so its lag could pass `failover_max_lag`.
Reading that change found it. `288e2fe2` applies the delay only under load, and shortens it to 15 s.

| Time until the sink streams | `fb972c29` | `4865da40` |
|---|---|---|
| One node without links, at the source; at the sink | 5.7 s; 6.1 s | 5.8 s; 6.2 s |
| Two nodes, at the source; at the sink | 65.5 s; 66.9 s | 5.7 s; 6.3 s |
| Two source nodes, with 10,000 reads/s per node | Not run | 21.8 s |
| The same with 105,000 reads/s of one key, in pipelines of 100 | Not run | 5.7 s |

The last row shows that a node counts batches rather than requests to decide whether it is loaded. So the delay does not protect a site whose clients pipeline deeply on few slots.

## The manual

These procedures worked as written: deployment with TLS, adding a node, replacing the authority, creating a resized site again, rolling all sites back, slow node, lost disk, failover, failback and switchover.
Seeding a new sink did not: `sink pause` fails until `sink add` has run. `initial_source` need not name the current source. The manual also omitted:

- the time of a link failover, and the stale answers of the recipes at a former source;
- that `node evacuate` needs `replication_factor` remaining nodes;
- that a rejoining source answers `LOADING` for a few seconds;
- that the files which `init` changes for other nodes need no restart, and that a full rollback needs no `sink resume`.

## Not tested

- Read latency, peak load, sites above six nodes, and leader placement under overload or steal time.
- A relay whose codec has stalled, which no outside fault causes; only a paused relay node was tested.
- A candidate that returns to older disks, power loss, damaged or full disks, and clock faults.
- Quarantine, and `lost-writes apply` beyond one key. The recorded runs discard their lost writes.
- The session and leaderboard recipes, expiry, upgrades, import, systemd and containers.
