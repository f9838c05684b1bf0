# Writes that exceed one log entry

**Problem.** A write was one log entry: at most 34 MiB and 20,000 keys and pages. Those limits keep every replica within its [heap](heap-bounds.md).
A sorted set is stored twice, and its member index is in hash order, so each removed member is in another page. On a leaderboard of two million players,
`COPY`, `ZUNIONSTORE` and the removal of 50,000 players were refused ([bug 662](../bugs/662-large-collection-writes.md)).

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Higher limits | Every node must hold the largest entry many times, and any limit is outgrown. |
| Several visible writes | Reads, sinks and a promotion would show a part of a command. |
| Detach the range, and clean the member index later | The cheapest removal. But every read of the index must then skip stale entries, and it does nothing for `COPY`, unions or `RESTORE`. |
| Write the whole collection anew | Needs no new format, but removing 10,000 of 20 million members writes gigabytes. It remains the method for a removal below `cluster_version` 2. |
| Log pages while the command runs, by blocking its thread | No temporary file. But the simulation cannot run it, and a script that fails later has already logged them. |
| **Run the command once, with new pages in a temporary file; log those; then log the write** | Works unchanged in transactions and scripts, and a failed command logs nothing. |

## Design

- New pages have keys that no stored header reaches, so logging them changes no value. Replication, fullsync and backups treat them like any rows.
- The first batch stores a garbage row, the *guard*, and the slot's counter. Only the leader that is logging skips the guard. After a crash, a handover or a promotion, the next source deletes the pages.
- Parents are logged before their children. The guard of a new collection is therefore just its two roots, in the format of 0.4.0.
- An edit first tries to change its pages in place, because those are replicated as deltas. If they exceed the write, it copies them. The roots of such an edit also reach live pages,
  so its guard lists *directories* of the new pages, and the write replaces it with directories of the old ones. 0.4.0 would never delete such a row, so this needs `cluster_version` 2.
- Copies take their numbers from the slot's counter. The header's `nextPageNumber` cannot reserve them: after a failed edit, the next one would use numbers that the guard still lists.
- The slot's other writes wait, as for any large operation. An expiry of an input or a new epoch outdates the run, which is then repeated.
  `OptimisticReads` no longer tracks pages, since their header changes with them. Otherwise a run's own batches would outdate it.
- Unions, intersections and differences take one range of member hashes at a time, and an external merge sort orders the result.

## Results

One run, on four shared cores of a host with a load average of 45 to 66. Two sites of one node with 2 GiB; two million members named `player:N`, which are 92 MB of pages.
3,000 ranks and scores of each result were checked at the sink.

| Command | Reply, s | Sink has it, s later |
|---|--:|--:|
| `COPY` | 7.4 | 2.1 |
| `ZUNIONSTORE` of two boards | 10.2 | 2.2 |
| Remove the lowest 50,000 | 2.2 | 1.2 |
| Keep the top million | 5.0 | 1.2 |
| `ZADD` of 200,000 | 5.3 to 9.3 | 1.1 to 2.8 |

A `SET` of another slot waited at most 0.76 s during the first four and a `RESTORE` of 45 MB. The source reached 1,545 MiB, and the sink 1,105 MiB.

An edit in place now collects its pages first. Moving one of 100,000 members, without a partition, took 11.8 to 13.7 µs of CPU time before and 9.6 to 12.4 µs after, in three alternating runs on that host.

## Costs

- Copied pages cross the link whole, and the partition's later writes reach the sinks behind them.
- The temporary file holds the pages and the sort's runs, so about twice the result. Above 68 MiB it is refused on a full disk.
- A command that takes longer than the client timeout, 37 s by default, gets `unknown outcome`, but is not stopped.

## What was wrong at first

- The merge opened every run at once, so values of megabytes exhausted the heap ([bug 830](../bugs/830-merge-of-large-values.md)).
- A list was written anew whenever less than half of it remained, although its edit writes almost nothing. A full disk would have refused that removal.
