# A benchmark at the target's key count

## Problem

Every published run had at most 6 million keys, all cached, and most had pinned nodes. One of the target's nodes leads 50 million
keys and has a tenth of its data as memory. With that many keys, the same differences took six times as long to repair, and no
benchmark showed it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| 50 million keys | Game values need 130 GB per node. | 2 million game keys and 48 million of 128 bytes. Groups of 250 share a hash tag, so one `MSET` loads and one `MGET` compares each. |
| Final comparison | `verify` takes a second, but relies on the hashes under test. | Every key through the client protocol |
| Limiting the page cache | A cgroup evicts the least recently used pages, but needs privileges, does not count pages that another process cached, and must be entered before each start of a node. | `cachestat` and `posix_fadvise` every 100 ms. Evicting whole files at random is harsher than a cgroup. The sum can overshoot between two evictions, so its peak is a validity condition. |
| Nodes of another build | Starting its classes from this build's `local` breaks when the start-up protocol changes. | Its own `local` commands. This build's nodes start through the same commands, so both get the same sessions and JVM options. |
| CPU per read | The difference between runs with and without reads includes their different compilation. | Phases of one run, with writes alone and reads alone |

A copy of preloaded sites needs a new path: at a path that it has used, a node rightly takes the older log for a rollback of its disk.

## Reports that flattered

- A condition that was not measured left the run valid.
- Write p99 covered the whole run, of which the cut is 70%.
- The queue's size was a mean over the nodes, without retained records.
- The summary gave repair bytes only net of new writes, many of which fullsync withholds.
- The label gave the load but not whether the data was cached.
