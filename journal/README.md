# Journal

An entry records a problem, the options that were tried with their numbers, and the choice. It describes the code of
its time; the [manual](../README.md) describes the current product. Add each new entry to this index.

| Directory | One file per |
|---|---|
| [`decisions/`](#decisions) | Design decision |
| [`measurements/`](#measurements) | Series of runs, review or independent test |
| [`bugs/`](#bugs) | Bug, with its cause and its regression test |

Entries with one of these marks concern a design that has been deleted:

| Mark | Design | Replaced in 0.4.0 by |
|---|---|---|
| *(adoption)* | A promoted or restored site merged the newer writes that its sinks offered. | [Copy, then fork](decisions/copy-then-fork.md) |
| *(relay)* | With `replication.relay`, the first sink passed the stream on to the second. | [Routing](decisions/routing.md) |

## Decisions

### Storage

- [Storage layout: base records, patches and a record cache](decisions/storage-layout.md)
- [Unit of storage: one database per partition](decisions/storage-unit.md)
- [Store format 3](decisions/store-format-3.md)
- [The migration to store format 3](decisions/store-migration.md)
- [Paged collections](decisions/paged-collections.md)
- [Write-back, universal compaction and prefetching](decisions/write-back.md)
- [Tiered compaction in small jobs](decisions/tiered-compaction.md)
- [Flushes in turn](decisions/flush-rotation.md)
- [The store's cost beyond memory](decisions/store-cost.md)
- [A compressed record cache](decisions/compressed-cache.md)
- [Record cache eviction](decisions/record-cache-eviction.md)
- [Keeping the hash tree current and durable](decisions/hash-tree.md)
- [Finding the changed keys](decisions/change-index.md)
- [The index of recent changes](decisions/recent-changes.md)
- [Mass expiry, tombstone purges and large operations](decisions/background-writes.md)
- [Commands on large values](decisions/large-values.md)
- [Applying every accepted write within any node's heap](decisions/heap-bounds.md)
- [One budget for disk space](decisions/disk-budget.md)
- [Cache misses, and workers that wait for the disk](decisions/cache-misses.md)
- [The queue that nobody reads](decisions/unread-queue.md)
- [What a sink writes in a catch-up](decisions/sink-write-cost.md)
- [Writes that exceed one log entry](decisions/spilled-writes.md)

### Replication within a site

- [Raft groups over one log](decisions/raft-and-log.md)
- [Log entries hold effects, as deltas](decisions/log-entries-as-effects.md)
- [The history in every log entry](decisions/history-size.md)
- [The structure of a partition](decisions/partition-core.md)
- [Followers that read nothing](decisions/blind-followers.md)
- [Read path: a leader's reads do not wait for the partition thread](decisions/read-path.md)
- [Read rounds: whom a leader asks](decisions/read-rounds.md)
- [Retaining the log for a lagging replica](decisions/log-retention.md)
- [Replica transfer as a copy of files](decisions/replica-transfer.md)
- [Replicas whose disk went back in time](decisions/disk-rollback.md)
- [Replacing a failed leader sooner](decisions/failure-detection.md)
- [A node that crashes or restarts at peak](decisions/node-failure.md)
- [A slow node gives up its leaders](decisions/slow-nodes.md)
- [Balance by load and bytes, and hot keys](decisions/load-balance.md)
- [Lost zones and returning nodes](decisions/zones.md)
- [Membership changes](decisions/membership.md)
- [The control plane](decisions/control-plane.md)
- [Leader placement that cannot overload a node](decisions/leader-placement.md)
- [Sites of 40 and 200 nodes, and six sites](decisions/large-sites.md)
- [Joint consensus](decisions/joint-consensus.md)

### CPU and latency

- [One polled event loop](decisions/event-loop.md)
- [One worker and one event loop](decisions/one-worker.md)
- [Batching by load](decisions/batching-by-load.md)
- [Write stalls, and the CPU of a node](decisions/node-cpu.md)
- [The CPU of a write and of a read](decisions/request-cpu.md)
- [CPU time per command](decisions/command-cpu.md)
- [Pinned threads, and the stalls that remained](decisions/cpu-assignment.md)
- [Cold start: a warm-up on scratch sites](decisions/cold-start.md)
- [Overload by clients](decisions/client-overload.md)
- [Admission by queueing time](decisions/admission-by-queueing-time.md)
- [Garbage collection](decisions/garbage-collection.md)
- [Leaders move by predicted utilization](decisions/leader-utilization.md)
- [The pace of a repair, and its cost per key](decisions/repair-pace.md)

### Clients

- [Client protocol](decisions/client-protocol.md)
- [The topology that clients see, and complete scans](decisions/client-topology.md)
- [Commands that do not fit one partition](decisions/client-commands.md)
- [What client libraries need, and which ones repeat writes](decisions/client-libraries.md)
- [Structure of the client port](decisions/client-port-structure.md)
- [The Lua sandbox](decisions/scripts.md)
- [Forwarded writes](decisions/forwarded-writes.md)
- [Synchronous keys](decisions/synchronous-keys.md)

### The link

- [Link compression](decisions/codec.md)
- [The bytes and CPU time of repairs](decisions/phrases.md)
- [Values whose members move, and values that the client compresses](decisions/reordered-members.md)
- [Values that the client deflates](decisions/deflated-values.md)
- [Pacing the link](decisions/link-pacing.md)
- [Keeping the link full during a catch-up](decisions/link-use.md)
- [Routing between sites](decisions/routing.md)
- [Relay through the first sink](decisions/relay.md) *(relay)*
- [The stream during a leadership transfer](decisions/leader-change.md)
- [Overload, and what status says about lag](decisions/overload.md)
- [The state of a silent sink](decisions/sink-state.md)

### Fullsync and catch-up

- [Fullsync: hashes decide, everything else is a hint](decisions/fullsync-protocol.md)
- [Choosing how to catch up](decisions/catch-up.md)
- [The rate of a catch-up](decisions/catch-up-control.md)
- [What a catch-up costs, and how fast it may go](decisions/catch-up-cpu.md)
- [Latency at the start of a catch-up](decisions/catch-up-latency.md)
- [The end of a catch-up, and a hung gateway](decisions/catch-up-tail.md)
- [Transactions during a repair](decisions/atomic-repair.md)
- [Exact slot groups during a repair](decisions/exact-groups.md)
- [Bases for repairs after an overflow, and sharing between sinks](decisions/repair-bases.md)
- [Where the time of a catch-up goes](decisions/repair-pipeline.md)
- [The reads of a repair on a node with 8 cores](decisions/repair-reads.md)
- [The retained snapshot and the dropped queue](decisions/snapshot-and-dropped-queue.md)

### Failover

- [Copy, then fork](decisions/copy-then-fork.md)
- [The takeover's model](decisions/takeover-model.md)
- [A sink as the sender of a fullsync](decisions/frozen-sender.md)
- [Promises and members](decisions/promises-and-members.md)
- [Competing promotions, and the drain before a promotion](decisions/epoch-order.md)
- [Automatic failover](decisions/automatic-failover.md)
- [The time of a failover](decisions/failover-time.md)
- [Listing and quarantine of diverged keys](decisions/divergence.md)
- [Whole transactions in lost writes and adoption](decisions/lost-writes.md)
- [Takeover](decisions/takeover.md) *(adoption)*
- [Adoption evidence at a later source](decisions/adoption-evidence.md) *(adoption)*
- [Whole transactions across consecutive takeovers](decisions/consecutive-takeovers.md) *(adoption)*
- [The availability checker and the wait for offers](decisions/availability-after-promotion.md) *(adoption)*
- [When a site counts](decisions/counting-sites.md)
- [Two limits of lost writes that stay](decisions/lost-write-limits.md)

### Operations

- [Sites without their data](decisions/site-creation.md)
- [Operator commands and transient states](decisions/transient-states.md)
- [Backup, restore and import](decisions/backup.md)
- [Backups as copies of files](decisions/backup-files.md)
- [A restore is a learner and a promotion](decisions/restore-as-promotion.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [TLS, identities and credentials](decisions/security.md)
- [Progress of a fullsync and of a replay](decisions/catch-up-progress.md)
- [Detailed rules of release 0.4.0](decisions/detailed-rules.md)

### Tests and benchmarks

- [Three-site simulation](decisions/simulation.md)
- [Extending the simulation](decisions/extended-simulation.md)
- [Faults that the checkers missed](decisions/missed-faults.md)
- [What the checkers exempt, and why](decisions/checker-exemptions.md)
- [The link emulator](decisions/link-emulator.md)
- [Benchmark method](decisions/benchmark-method.md)
- [A benchmark at the target's key count](decisions/benchmark-slice.md)
- [Failures known from other systems](decisions/known-failure-scenarios.md)
- [A history check beside a foreign load](decisions/history-check.md)

## Measurements

- [Baseline](measurements/baseline.md)
- [`headwater check` before release 0.4.0](measurements/check-0.4.0.md)
- [Bytes per missed write, by catch-up method](measurements/catch-up-bytes.md)
- [Catch-up runs on separate machines](measurements/catch-up-runs.md)
- [Timings of single commands](measurements/command-timings.md)
- [Comparison with release 0.3.0](measurements/comparison-with-0.3.0.md)
- [What the fixes of 0.3.0 cost](measurements/cost-of-fixes.md)
- [Outages with the default memory and partition count](measurements/default-size-outage.md)
- [Design review](measurements/design-review.md)
- [Independent test of copy-then-fork](measurements/independent-test-of-copy-then-fork.md)
- [Independent test of failure handling](measurements/independent-test-of-failure-handling.md)
- [Independent test of release 0.4.0](measurements/independent-test-of-release-0.4.0.md)
- [Independent test of store format 3](measurements/independent-test-of-store-format-3.md)
- [Latency with nine nodes on one machine](measurements/latency.md)
- [Node runs before release 0.1.0](measurements/node-runs-0.1.0.md)
- [Node throughput, and data larger than memory](measurements/node-throughput.md)
- [Valkey and MongoDB beside Headwater](measurements/peers.md)
- [Independent promise check](measurements/promise-check.md)
- [Release check of 0.4.0](measurements/release-check-0.4.0.md)
- [Runs before release 0.1.0](measurements/runs-0.1.0.md)
- [Runs from release 0.2.0 until before 0.4.0](measurements/runs-0.2.0-to-0.4.0.md)
- [What grows with the node count](measurements/scale.md)
- [Random seeds on copy-then-fork](measurements/seed-batches.md)
- [Running the sites on separate machines](measurements/separate-machines.md)
- [Review of the tests that 0.4.0 changed or deleted](measurements/test-review-0.4.0.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Independent tests of release 0.4.0 and of its first fixes](measurements/independent-tests-after-0.4.0.md)
- [](measurements/copy-set-after-0.4.0.md)
- [The full size beyond memory](measurements/full-size-after-0.4.0.md)
- [Exhaustion and twice the saturating load](measurements/saturation.md)
- [Beyond memory with one starved node](measurements/starved-node.md)

## Bugs

- [1: a final loss window omitted the writes of a wiped rival](bugs/001-window-omits-wiped-rival.md)
- [2: intact sinks went back after their source had lost its disks](bugs/002-wiped-source.md)
- [3: an emptied sink let the wrong promotion win](bugs/003-wiped-sink.md)
- [4: adoption splits a transaction](bugs/004-adoption-splits-transaction.md) *(adoption)*
- [6: a rollback at a node's former path lost acknowledged writes](bugs/006-former-path.md)
- [7: a refilled sink went back in time](bugs/007-refilled-sink.md)
- [8 and 5: a restarted source took writes before it had asked its sinks](bugs/008-restarted-source-takes-writes.md)
- [9: a successful `promote` was undone later](bugs/009-promotion-undone.md)
- [10: purged tombstones forced a reset that took a sink back](bugs/010-purge-forces-reset.md)
- [12: the source reported an emptied sink as complete](bugs/012-wiped-sink-reported-complete.md)
- [13: a clock step hid lag, and `pending_writes` omitted a partition](bugs/013-clock-step-and-missing-partition.md)
- [14: `apply` undid a removal after another change of source, or at a rival](bugs/014-apply-undoes-removal.md)
- [15: a restored source deleted keys that an unreachable sink held newer](bugs/015-restore-unreachable-sink.md) *(adoption)*
- [17: small wrong answers](bugs/017-small-wrong-answers.md)
- [19: Lua 5.1.5 lacks Valkey's security patches](bugs/019-lua-security-fixes.md)
- [20: slow writes when a node returns (not reproduced)](bugs/020-returning-node.md)
- [21: a cut or late handover left no writable site](bugs/021-handover-leaves-no-source.md)
- [22: TLS handshakes filled a very slow link](bugs/022-tls-on-slow-link.md)
- [24: requests at an overloaded node waited without a limit](bugs/024-unlimited-waits.md)
- [25: large writes took a node beyond `node.memory`](bugs/025-node-memory.md)
- [26: a relay that lost packets was not detected](bugs/026-lossy-relay.md) *(relay)*
- [27: commands failed on healthy sites, or acted late](bugs/027-commands-fail-or-act-late.md)
- [29: read p99 above 10 ms in a rebuild with a catch-up](bugs/029-read-latency-in-rebuild.md)
- [30: lag above 2 s with a hung sink node](bugs/030-hung-sink-node.md)
- [31: a link stayed slow after a change of its delay](bugs/031-change-of-delay.md)
- [32: live writes waited behind a fullsync on a slow link](bugs/032-live-writes-in-fullsync.md)
- [35: a source restored beside two sinks refused both](bugs/035-two-sinks-block-adoption.md) *(adoption)*
- [36: a restore after an adoption refused its sink](bugs/036-adopted-key-undecidable.md) *(adoption)*
- [37: a backup with a lost write made the restored source refuse its sinks](bugs/037-backup-with-lost-write.md) *(adoption)*
- [38: a node stop or link reset during a restore deleted permanent keys](bugs/038-restore-interrupted-adoption.md) *(adoption)*
- [39: a promoted sink expired keys that a connected sink held as permanent](bugs/039-promotion-expires-keys.md) *(adoption)*
- [40: `EXPIRE` at a promoted site took the other sink back](bugs/040-expire-restores-old-value.md) *(adoption)*
- [41: `sink remove` and `sink add` stopped the whole source](bugs/041-readded-sink.md)
- [42: `promote` skipped the drain of a healthy source](bugs/042-promote-skips-drain.md)
- [43: a restored source ignored a sink that `sink add` had added](bugs/043-restore-forgets-added-sink.md)
- [44: a restored source answered with old values while it adopted](bugs/044-restore-stale-reads.md) *(adoption)*
- [45: a backup during an adoption overstated `complete_through`](bugs/045-backup-during-adoption.md) *(adoption)*
- [46: seeding a sink demoted the live source](bugs/046-seeded-sink-demotes-source.md)
- [47: a node that hung during a backup destroyed it later](bugs/047-late-backup-list.md)
- [48: `import` missed keys after its origin restarted](bugs/048-import-origin-restart.md)
- [49: `import` made its origin evict keys](bugs/049-import-evicts.md)
- [50: a delayed `FLUSHALL` request deleted later writes](bugs/050-delayed-flush.md)
- [51: a node that returned after `override-recovery` destroyed later writes](bugs/051-writes-after-override.md)
- [52: `RESTORE` stored other data than its payload held](bugs/052-listpack-back-length.md)
- [53: a caller without a password exhausted direct memory](bugs/053-admin-chunks.md)
- [54: a closed connection popped an element](bugs/054-pop-after-close.md)
- [55: `EXEC` committed although its pipelined `WATCH` had failed](bugs/055-failed-watch.md)
- [56, 170, 171 and 185: ioredis repeated `EXEC` without its `WATCH`](bugs/056-retried-exec.md)
- [57: `WATCH` missed a write that a promotion rolled back](bugs/057-watch-after-rollback.md)
- [58: `WATCH` missed a key that one batch created and deleted](bugs/058-watch-create-and-delete.md)
- [59: `WAIT` counted a sink that lacked a `FLUSHALL`](bugs/059-wait-ignores-flushall.md)
- [60: `WAIT` counted an added sink that lacked the writes](bugs/060-wait-counts-added-sink.md)
- [61: a message of a transaction or script overtook earlier commands](bugs/061-message-order.md)
- [62: redis-py's pipelines repeated writes with the manual's setting](bugs/062-redis-py-pipelines.md)
- [63: ioredis got shard messages twice after a node restart](bugs/063-ioredis-shard-messages.md)
- [64: adoption undid acknowledged writes that changed no byte](bugs/064-adoption-undoes-unchanged-write.md) *(adoption)*
- [65: `apply` undid writes that changed no byte](bugs/065-apply-undoes-unchanged-write.md)
- [66: a sink showed part of a transaction whose other command changed nothing](bugs/066-split-transaction-with-unchanged-key.md)
- [67: adoption replaced the winner's write and listed nothing](bugs/067-unlisted-replaced-write.md) *(adoption)*
- [68: adoption undid lost writes that `apply` reported as applied](bugs/068-applied-write-undone.md) *(adoption)*
- [69: keys returned after `FLUSHALL` at a promoted site](bugs/069-flushed-keys-return.md) *(adoption)*
- [70: a sink that was added again revived a deleted key](bugs/070-readded-sink-revives-key.md) *(adoption)*
- [71: `apply --overwrite` took effect twice across a switchover](bugs/071-group-applied-twice.md)
- [72: a lost delete was not listed](bugs/072-lost-delete-not-listed.md) *(adoption)*
- [73: the lost write of a once-adopted key was listed as superseded](bugs/073-adopted-key-superseded.md) *(adoption)*
- [74: after an upgrade during a rejoin, `apply` applied nothing](bugs/074-upgrade-during-rejoin.md)
- [75: an isolated promotion demoted a source that streamed over a busy link](bugs/075-busy-link-demotes-source.md)
- [76: the final window of an added site ended before a lost write](bugs/076-window-of-added-site.md)
- [77: after a failover and a switchover, a lost write was in no window](bugs/077-switchover-drops-window.md)
- [78: `pending_writes` dropped to 0 after a change of source](bugs/078-pending-writes-reset.md)
- [79: a sink that the former source had paused did not fence it](bugs/079-paused-sink-does-not-fence.md)
- [80: plain inserts exhausted a sink's heap](bugs/080-recent-keys.md)
- [81: a link cut exhausted the source's heap](bugs/081-retained-write-buffers.md)
- [82: the start of a fullsync exhausted the source's heap](bugs/082-listed-keys.md)
- [83: a sketch reply halted the sink](bugs/083-sketch-reply-size.md)
- [84: fullsync never deleted many keys that only the sink had](bugs/084-sketch-never-decodes.md)
- [85: recurring overflows kept a fullsync from ending](bugs/085-overflows-restart-fullsync.md)
- [86: a drain outlived its command](bugs/086-drain-outlives-restart.md)
- [87: a refused `promote` moved the source later](bugs/087-refused-promote-acts-later.md)
- [88: a delayed `sink pause` overrode a later `sink resume`](bugs/088-delayed-pause.md)
- [89: a former source's `sink remove` stopped replication at the new source](bugs/089-former-source-removes-sink.md)
- [90: concurrent `MGET`s ended a node](bugs/090-concurrent-mget.md)
- [91: `LPOS COUNT 0` exceeded the reply limit](bugs/091-lpos-reply.md)
- [92: slow large reads ended a node](bugs/092-slow-large-reads.md)
- [93: one script ended the leader](bugs/093-unbounded-missed-removals.md)
- [94: unread replies of commands without keys exhausted direct memory](bugs/094-abandoned-query-replies.md)
- [95: a script allocated 1 GiB](bugs/095-script-captures.md)
- [96: one `PUBLISH` stopped every node](bugs/096-publish-blocks-site.md)
- [97: reads of a small value blocked an event loop](bugs/097-inline-reads.md)
- [98: a transaction that created a large value stalled other partitions](bugs/098-growing-transaction.md)
- [99: large reads blocked a partition thread](bugs/099-large-reads-block-partition.md)
- [100: a large write was repeated on the partition thread](bugs/100-repeated-large-write.md)
- [101: one large write made other slots answer `TRYAGAIN`](bugs/101-large-write-as-stall.md)
- [102: one `redis.call` outlasted the script's time limit](bugs/102-script-command-time.md)
- [103: `WAIT` hung after a leader change](bugs/103-wait-on-uncommitted-position.md)
- [104: deletes freed no disk space](bugs/104-deletes-free-no-space.md)
- [105: a node that started with a full disk never recovered](bugs/105-start-with-full-disk.md)
- [106: replica transfers filled a returning node's disk](bugs/106-parallel-transfers-fill-disk.md)
- [107: a node with a full disk blocked its own replacement](bugs/107-full-node-blocks-replacement.md)
- [108: one corrupt log entry halted the leader](bugs/108-corrupt-log-entry.md)
- [109: tombstones grew past their bound](bugs/109-tombstone-bound.md)
- [110: a reset of one sink discarded another's backlog](bugs/110-reset-discards-backlog.md)
- [111: `backup verify` passed a backup that `restore` refused](bugs/111-backup-identity.md)
- [112: two damaged backups blocked the deletion of each other](bugs/112-damaged-backups.md)
- [113: `import` skipped a list within the value limit](bugs/113-import-of-many-elements.md)
- [114: `RESTORE` refused the node's own `DUMP`](bugs/114-restore-of-large-values.md)
- [115: a script timed out on similar strings](bugs/115-similar-strings.md)
- [116: a script's push to a key outside `KEYS` woke no waiter](bugs/116-script-push.md)
- [117: `BLPOP k 0` returned a null on SIGTERM](bugs/117-pop-at-shutdown.md)
- [118: `TIME` in a transaction returned the time of queueing](bugs/118-queued-queries.md)
- [119: `PUBLISH` in a forwarded script counted the source's subscribers](bugs/119-forwarded-subscriber-count.md)
- [120: eleven undocumented differences from Valkey](bugs/120-reply-differences.md)
- [121: `WAIT` at a forwarding sink counted an added sink that lacked the write](bugs/121-forwarded-wait-counts-added-sink.md)
- [122: `WATCH` of two expired keys aborted the transaction](bugs/122-watch-of-expired-keys-aborts.md)
- [123: a forwarding sink refused `SUNIONSTORE` of 20,000 keys into one](bugs/123-forwarded-write-counts-read-keys.md)
- [124: a promoted seeded sink went back to its backup](bugs/124-promoted-seeded-sink.md)
- [125: during an upgrade, `promote` took a running source for unreachable](bugs/125-refused-handshake.md)
- [126: `import` still made its origin evict keys](bugs/126-import-reply-estimate.md)
- [127: a directory without `identity` refused backups and deletions](bugs/127-missing-identity.md)
- [128: a removed admin's request still ran](bugs/128-removed-admin.md)
- [129: a burst of messages to many subscribers stalled every node](bugs/129-publish-burst.md)
- [130: one message closed subscribers that read promptly](bugs/130-fan-out-closes-subscribers.md)
- [131: Spring's `cache.clear()` cleared nothing while a node was down](bugs/131-spring-cache-clear.md)
- [132: a restart ends Redisson's sharded subscriptions (open)](bugs/132-redisson-shard-subscriptions.md)
- [133: GLIDE's `dbsize` was too low after a restart](bugs/133-glide-dbsize.md)
- [134: a hung read stopped a partition's writes without a handover](bugs/134-hung-prefetch.md)
- [135: a corrupt file of the stored metadata blocked every move](bugs/135-corrupt-metadata-store.md)
- [136: the nodes of a shrunk site ran out of descriptors](bugs/136-shrunk-site-exhausts-descriptors.md)
- [137: a node cut off from its own site stopped replication](bugs/137-gateway-cut-from-peers.md)
- [138: one data file that could not be opened kept its node from starting](bugs/138-unopenable-data-file.md)
- [139: a repeated `LTRIM` silently removed jobs](bugs/139-repeated-trim-drops-jobs.md) *(adoption)*
- [140: commands that changed nothing took a sink back](bugs/140-unchanged-write-takes-sink-back.md) *(adoption)*
- [141: a write that was repeated on an expired value was lost](bugs/141-replay-on-expired-value.md) *(adoption)*
- [142: `sink add` after a restore adopted nothing](bugs/142-added-sink-refused.md) *(adoption)*
- [143: `restore --as source` failed beside an empty sink](bugs/143-restore-beside-empty-sink.md) *(adoption)*
- [144: no site gave a backup while a restore waited](bugs/144-no-backup-during-restore.md)
- [145: pipelines behind `WAIT` used up the memory for clients](bugs/145-read-ahead-reserve.md)
- [146: an open transaction delayed `PUBLISH`](bugs/146-fan-out-pacing.md)
- [147: slow requests delayed all large ones](bugs/147-request-lanes.md)
- [148: the simulation rejected a purge during a publication](bugs/148-purge-during-publication.md)
- [149: a repeated `EXPIRE GT` shortened an expiry](bugs/149-replay-ignores-condition.md) *(adoption)*
- [150: `sink remove` dropped the writes that adoption repeats](bugs/150-removal-drops-evidence.md) *(adoption)*
- [151: `WAIT` counted a sink that had not recorded a `FLUSHALL`](bugs/151-wait-precedes-flush-record.md) *(adoption)*
- [152: adoption undid removals from absent keys](bugs/152-colliding-absent-keys.md) *(adoption)*
- [153: `HSET` of a stored value took a sink back](bugs/153-unchanged-partial-write.md) *(adoption)*
- [154: a source restore beside two sinks never ended](bugs/154-offer-memory-deadlock.md) *(adoption)*
- [155: the lost write of a removed former source was in no window](bugs/155-removed-source-in-no-window.md)
- [156: an unforced reset of a paused sink discarded unadopted writes](bugs/156-reset-of-paused-sink.md) *(adoption)*
- [160: a new source understated the lag of a sink that was just added](bugs/160-progress-of-added-sink.md)
- [172: one unreadable log segment or `CURRENT` file kept its node from starting](bugs/172-unreadable-log-segment.md)
- [173: `WAIT 1 0` returned 0 on SIGTERM](bugs/173-wait-on-stop.md)
- [174: `WATCH` missed an `EXPIREAT` with the current expiry time](bugs/174-equal-expiry.md)
- [176: a removed sink excluded a live sink from a restore](bugs/176-outdated-removal-at-restore.md)
- [177: a directory from before the upgrade lost acknowledged writes](bugs/177-mark-from-before-upgrade.md)
- [178: a paused sink did not stop a rolled-back source](bugs/178-paused-sink-ahead-of-source.md)
- [181: a short read-only script waited for slow reads](bugs/181-short-script-waits.md)
- [182: slow subscribers delayed the messages of other channels](bugs/182-slow-subscribers.md)
- [186: a message overtook a write that had timed out](bugs/186-message-overtakes-timed-out-write.md)
- [187: a transient read error at the start discarded intact logs](bugs/187-transient-read-error.md)
- [190: writes that changed no byte stalled the stream](bugs/190-unchanged-writes-stall-stream.md) *(adoption)*
- [191: a row arrived before its adopted record, and the stale value won](bugs/191-row-precedes-adopted-record.md) *(adoption)*
- [192: a restored source took a sink back](bugs/192-backup-omits-evidence.md) *(adoption)*
- [193: `WAIT` counted a sink that lacked a write that changed nothing](bugs/193-wait-ignores-unchanged-write.md) *(adoption)*
- [194: each new epoch sent all rows of evidence again](bugs/194-switchover-resends-evidence.md) *(adoption)*
- [195: an outage of a sink suspended a healthy relay](bugs/195-healthy-relay-suspended.md) *(relay)*
- [196: a resumed source trusted an answer from before its pause](bugs/196-resumed-source-trusts-old-answer.md)
- [197: a source on disks from an earlier epoch overwrote newer values](bugs/197-rollback-across-epochs.md)
- [198: `WAIT` ignored its timeout behind a timed-out write](bugs/198-wait-behind-timed-out-write.md)
- [200: a restore adopted nothing from a former source](bugs/200-restore-ignores-former-source.md) *(adoption)*
- [201: the writes of a source that was created again were unreachable after a failover](bugs/201-recreated-source-writes.md)
- [202: a command exited with 0 although its output was lost](bugs/202-ignored-output-error.md)
- [203: the lost writes in a backup replaced the data of current sinks](bugs/203-backup-with-lost-changes.md) *(adoption)*
- [204: `promote` advised erasing the only copy](bugs/204-promote-advises-erasing.md)
- [205: a returning node kept the metadata that an override had discarded](bugs/205-discarded-metadata.md)
- [206: one `dbsize` of GLIDE was too low when a node returned](bugs/206-dbsize-during-election.md)
- [207: `import` failed at a nearly full origin with `noeviction`](bugs/207-import-without-eviction.md)
- [208: a redirected read separated a transaction from its `WATCH`](bugs/208-redirect-drops-watch.md)
- [209: a one-way cut between two nodes stopped replication](bugs/209-one-way-peer-cut.md)
- [210: a restore overwrote the newer records of a sink in its first fullsync](bugs/210-restore-ignores-refilling-sink.md) *(adoption)*
- [211: a repeated restore failed while the site still adopted](bugs/211-repeated-restore.md) *(adoption)*
- [212: a move after a restore deleted the only replica](bugs/212-move-before-apply.md)
- [213: waiting pops at a sink kept their reply reservations](bugs/213-waiting-pops-hold-memory.md)
- [214: stalled subscribers got a reading one closed](bugs/214-reading-subscriber-closed.md)
- [215: a stale sink's offer made the source refuse the current sink](bugs/215-stale-sink-offers-first.md) *(adoption)*
- [216: a failover during the fullsync after a restore refused the other sink](bugs/216-failover-after-restore.md) *(adoption)*
- [217: a transaction of `EXPIRE`s halted a promoted source](bugs/217-evidence-exceeds-log-entry.md) *(adoption)*
- [218: an outdated mark accepted a log that another host had extended](bugs/218-host-round-trip.md)
- [219: a burst was paced at the rate of an idle link](bugs/219-bursts-paced-at-idle-rate.md)
- [220: adoption undid a `PERSIST` that a sink had shown](bugs/220-merged-rows-undo-persist.md) *(adoption)*
- [221: an `EXPIRE` of the previous epoch kept later writes from being repeated](bugs/221-inherited-row-blocks-replay.md) *(adoption)*
- [223: an earlier release could start on an upgraded directory](bugs/223-half-upgraded-directory.md)
- [224: a restore adopted writes that a failover had lost](bugs/224-restore-adopts-lost-writes.md) *(adoption)*
- [225: a restore kept the lost `EXPIRE`s of a backup](bugs/225-lost-replayable-writes-in-backup.md) *(adoption)*
- [226: a site that was promoted with a gap undid a `PERSIST`](bugs/226-partial-row-undoes-persist.md)
- [227: adoption repeated five saturated increments once](bugs/227-saturated-increments-count-once.md) *(adoption)*
- [228: a restore forgot a removed, unfenced former source](bugs/228-restore-forgets-removed-source.md)
- [229: a restore adopted nothing from a former source that was rejoining](bugs/229-restore-during-rejoin.md) *(adoption)*
- [230: the `FLUSHALL` of a losing rival deleted the source's keys](bugs/230-lost-flush-offered.md) *(adoption)*
- [231: on a slow link, a promoted site stopped waiting for a reachable sink](bugs/231-wait-ends-on-slow-link.md) *(adoption)*
- [232: a `*STORE` with an empty result overrides an awaited sink's value](bugs/232-empty-store-result.md) *(adoption)*
- [240: the evidence ended before the sinks were repaired](bugs/240-evidence-ends-before-repair.md) *(adoption)*
- [241: a write of a value was taken for an `EXPIRE`](bugs/241-row-covers-abandoned-branch.md) *(adoption)*
- [242: a flush that a promoted site never received split a transaction](bugs/242-flush-in-gap-splits-transaction.md) *(adoption)*
- [243: a promoted site kept keys that a `FLUSHALL` had covered](bugs/243-flush-is-not-offered.md) *(adoption)*
- [250: a leader change restarted a promoted site's wait for a silent sink](bugs/250-leader-change-restarts-barrier.md) *(adoption)*
- [251: an emptied sink was refilled with values that an adoption was about to replace](bugs/251-refill-before-adoption.md) *(adoption)*
- [252: the loss window of a restore started in the future](bugs/252-backup-time-in-future.md)
- [253: a seeded sink listed another site's delete as its lost write](bugs/253-seeded-sink-lists-foreign-delete.md)
- [254: `lost-writes apply` repeats a write without the lost delete that preceded it](bugs/254-apply-after-purged-delete.md)
- [260: a rejoining site dropped the changes after a large write](bugs/260-rejoin-drops-changes.md)
- [261: a gateway cut off from its site caused 4.5 s of lag](bugs/261-isolated-gateway-lag.md)
- [270: `lost-writes list` was partial during a rejoin](bugs/270-partial-lost-write-list.md)
- [271: a site on its former disks gave a backup](bugs/271-backup-of-former-disks.md)
- [273: a backup's lost writes replace the data of sinks that were paused](bugs/273-backup-with-lost-writes-beside-paused-sinks.md)
- [300: a former source's lost `FLUSHALL` emptied a restored source](bugs/300-lost-flush-in-key-list.md) *(adoption)*
- [301: a promoted site did not wait for a predecessor with older records](bugs/301-predecessor-not-awaited.md) *(adoption)*
- [302: a sink did not offer a flush from an abandoned epoch](bugs/302-flush-of-abandoned-epoch.md) *(adoption)*
- [303: a restore refused a sink that had been rebuilt since the backup](bugs/303-restore-refuses-rebuilt-sink.md) *(adoption)*
- [304: an unchanged write of any key made the source refuse a sink that was added again](bugs/304-unchanged-write-refuses-readded-sink.md)
- [305: a restore revives keys whose purged deletes only the former source knows](bugs/305-restore-revives-delete-in-gap.md) *(adoption)*
- [310: a window omitted a promoted site that was added during a takeover](bugs/310-site-added-during-barrier.md)
- [311: a predecessor that a rival had removed counted as fenced](bugs/311-removed-predecessor-counts-as-fenced.md)
- [312: a new source understated the lag of a seeded sink](bugs/312-inherited-lag-of-seeded-sink.md)
- [320: a raise of the source's epoch refused a `promote`, which then acted](bugs/320-raised-epoch-refuses-promote.md)
- [321: `lost-writes apply` continued after its node had crashed](bugs/321-apply-outlives-its-node.md)
- [322 to 325: a change of expiry counted as a write of the old value](bugs/322-expiry-counts-as-value.md) *(adoption)*
- [330: a lost write that changed no byte was in no list](bugs/330-unlisted-unchanged-write.md)
- [331: `lost-writes apply` reported too few keys after a leader change](bugs/331-apply-count-after-leader-change.md)
- [340: `import` skipped lists if its origin forbade `DUMP`](bugs/340-import-without-dump.md)
- [341: `import` failed at a Redis 6.2 above `maxmemory`](bugs/341-import-above-maxmemory.md)
- [342: a leader transfer failed a running `KEYS` or `SCAN`](bugs/342-scan-during-leader-change.md)
- [350: a restore deleted the keys that a sink had not received yet](bugs/350-restore-deletes-unrepaired-keys.md)
- [351: a restore adopted nothing from a seeded sink](bugs/351-restore-ignores-seeded-sink.md) *(adoption)*
- [352: a restore repeated an `EXPIRE` on the backup's lost write](bugs/352-restore-repeats-expiry-on-lost-write.md)
- [353: a returning source's expiry deleted keys that the restored site had renewed](bugs/353-restore-adopts-late-expiry.md) *(adoption)*
- [354: a restore adopted lost writes if the sink of the later epoch had a gap](bugs/354-restore-beside-sink-with-gap.md) *(adoption)*
- [355: adoption repeated a lost and discarded `EXPIRE`](bugs/355-adoption-repeats-lost-expiry.md) *(adoption)*
- [356: applying a lost `EXPIRE` took an awaited sink back](bugs/356-applied-expiry-takes-sink-back.md) *(adoption)*
- [357: concurrent reads of a long list ended the node](bugs/357-queued-reads-exhaust-heap.md)
- [358: a costly `EXEC` across slots was never answered](bugs/358-costly-exec-across-slots.md)
- [359: a handover waited for every queued slow write](bugs/359-handover-waits-for-slow-writes.md)
- [360: a failover during an upgrade reported a window from 1970](bugs/360-window-after-upgrade.md)
- [361: after an upgrade, later windows omitted a removed source](bugs/361-removed-source-after-upgrade.md)
- [362: `lost-writes apply` undid writes that 0.2.0 had made](bugs/362-apply-after-upgrade.md)
- [363: a backup's lost writes replace the data of a sink with a gap](bugs/363-backup-with-lost-writes-beside-gap.md) *(adoption)*
- [364: a refused `lost-writes discard` deleted lost writes](bugs/364-refused-discard.md)
- [365 and 366: pipelines of commands with many keys](bugs/365-batches-of-many-keys.md)
- [367: a transaction that read many keys stalled other partitions](bugs/367-transaction-of-many-keys.md)
- [369: a transaction of many expiries stalls other partitions](bugs/369-evidence-stalls-partitions.md) *(adoption)*
- [370: a crashed source's former disks answered with old values](bugs/370-former-source-disks.md)
- [371: a repeated `apply` took the replies of a cancelled one](bugs/371-reply-of-cancelled-apply.md)
- [375: a forgotten watch let a later transaction run unguarded](bugs/375-forgotten-watch-of-another-slot.md)
- [376: a rival's adopted `EXPIRE` took the newest sink back](bugs/376-rivals-expiry-reverts-sink.md) *(adoption)*
- [380: a new voter restarted as a replica that had lost its log](bugs/380-unsynced-learner-recovery.md)
- [381: a new site did not restart after a crash during its first `node add`](bugs/381-marker-before-document.md)
- [382: a returning node received entries twice](bugs/382-repeated-catch-up-entries.md)
- [400: an older tombstone exempted its key from an adopted flush](bugs/400-older-tombstone-hides-flush.md) *(adoption)*
- [410: a repair carried a changed expiry without its row](bugs/410-repair-omits-expiry-row.md) *(adoption)*
- [420: a state of release 0.2.0 with an exclusive adoption was unreadable](bugs/420-upgrade-during-exclusive-adoption.md) *(adoption)*
- [421: a restore adopted a former source's lost writes with its replicated transactions](bugs/421-restore-adopts-lost-flush.md) *(adoption)*
- [422: a restore refused a former source beside a sink that had purged tombstones in its gap](bugs/422-restore-refuses-former-source.md) *(adoption)*
- [423: a seeded sink that was paused during a restore was refused](bugs/423-resumed-seed-refused.md) *(adoption)*
- [425: a restore took back transactions that a former source had shown as a sink](bugs/425-restore-reverts-former-sink.md) *(adoption)*
- [430: `EXPIRE` took back a sink that was no member at the promotion](bugs/430-expiry-reverts-unawaited-sink.md) *(adoption)*
- [431: a former source went back beyond what it had shown as a sink](bugs/431-lost-write-hides-shown-change.md) *(adoption)*
- [432: an adopted delete had a lower origin than a sink had shown](bugs/432-adopted-delete-lowers-origin.md) *(adoption)*
- [433: an adopted lost expiry deleted a renewed key](bugs/433-lost-expiry-deletes-renewed-key.md) *(adoption)*
- [434: an adopted lost write survived a flush, and a lost flush was adopted in part](bugs/434-lost-write-and-flush.md) *(adoption)*
- [440: a cancelled `lost-writes apply --overwrite` replaces a later write (a stated limit)](bugs/440-cancelled-overwrite.md)
- [441: a write without a leader was held for 32 s](bugs/441-leaderless-write-held.md)
- [442: reports listed a fenced, removed site as unfenced](bugs/442-fenced-site-reported-as-unfenced.md)
- [443: `switchover` omitted the window of a removed site](bugs/443-switchover-omits-removed-site.md)
- [450: a sink that a promoted site had paused left two sources](bugs/450-paused-sink-leaves-two-sources.md)
- [451: a sink that is cut during its offer delays writes beyond 7 s](bugs/451-cut-during-offer-delays-writes.md) *(adoption)*
- [452: a clock step during an epoch change hid lag](bugs/452-clock-step-during-epoch-change.md)
- [453: a later source's `EXPIRE` replaces the value of a removed site](bugs/453-expiry-replaces-removed-site-value.md) *(adoption)*
- [454: an incomplete offer split another sink's transaction](bugs/454-incomplete-offer-splits-transaction.md) *(adoption)*
- [455: a row that is ahead of its record loses an expiry time](bugs/455-row-ahead-of-record-loses-expiry.md) *(adoption)*
- [470: a source refused writes while it waited for its sinks](bugs/470-resumed-source-refuses-writes.md)
- [471: an invalid blocking pop waited at a sink](bugs/471-invalid-pop-waits.md)
- [472: pops of several keys bypassed the limit of 32 MiB](bugs/472-pops-of-several-keys.md)
- [473: new pops of a large list starved the waiting ones](bugs/473-large-list-starves-pops.md)
- [480: a pop ran after a TLS client's `close_notify`](bugs/480-tls-close-notify.md)
- [481: a script that read many long keys ended the leader](bugs/481-retained-read-keys.md)
- [482: each script call of a forwarded transaction had its own counts and digest](bugs/482-scripts-of-forwarded-transaction.md)
- [483: queued calls retained evicted scripts](bugs/483-queued-calls-retain-scripts.md)
- [484: a read of very many expired keys delayed its partition](bugs/484-read-of-expired-keys.md)
- [485: a `WATCH` of more than 20,000 keys aborted needlessly](bugs/485-watch-of-many-expired-keys.md)
- [486: `sink add` of a promoted site demotes the source](bugs/486-added-site-demotes-source.md)
- [487: bug 254 remains for lost writes that 0.1.0 saved (a stated limit)](bugs/487-purged-delete-of-first-release.md)
- [490: the manual could not create a site again after `node replace`](bugs/490-site-with-removed-node.md)
- [491: a runbook left a site without replicas and without a reported cause](bugs/491-emptied-survivor.md)
- [492: a backup failed with the node of `--admin`](bugs/492-backup-admin-node.md)
- [493: one read of a million keys caused elections](bugs/493-read-of-many-keys.md)
- [494: a backup failed in a rolling restart](bugs/494-backup-in-rolling-restart.md)
- [495: a drained source accepted writes at the commit of a switchover](bugs/495-write-at-switchover-commit.md)
- [500: `WAIT` confirmed writes of other connections that no sink held](bugs/500-wait-on-another-connection.md)
- [501: `lost-writes apply` passed the commit of a switchover](bugs/501-apply-at-switchover-commit.md)
- [502: results depended on the locale](bugs/502-locale.md)
- [503: a loading sink passed the health checks of Redis clients](bugs/503-health-replies.md)
- [504: redis_exporter reported 0 keys](bugs/504-info-keyspace.md)
- [505: wrong answers on the dashboard](bugs/505-dashboard-wrong-answers.md)
- [506: wrong assumptions about RocksDB and fsync](bugs/506-storage-assumptions.md)
- [510: one leaderboard took half a site down](bugs/510-hot-sorted-set.md)
- [511: a full compaction stopped writes for minutes](bugs/511-compaction-stops-writes.md)
- [512: a busy node accepted one connection per loop iteration](bugs/512-slow-accepts.md)
- [513: an event loop left its sockets unread for 1 s](bugs/513-unread-sockets.md)
- [514: a blocked pop outlived a switchover](bugs/514-pop-outlives-switchover.md)
- [520: `RedisCluster.publish()` of redis-py always raised](bugs/520-command-flags.md)
- [521: `import` copied only part of a half-migrated slot](bugs/521-import-of-migrating-slot.md)
- [522: `SCAN` paged through tombstones](bugs/522-scan-of-tombstones.md)
- [523: `local up` failed with "it became ready after the timeout"](bugs/523-local-up-gives-up.md)
- [600: a re-added sink became a member before it had caught up](bugs/600-member-before-catch-up.md)
- [601: a negative key count disabled the guards of `create` and `sink reset`](bugs/601-negative-key-count.md)
- [602: a transient read error retired intact stores](bugs/602-read-errors-discard-stores.md)
- [603: a chunk of a large list made the import's origin evict all keys](bugs/603-import-evicts-through-list-chunk.md)
- [604: `import` stored a collection that never existed](bugs/604-import-mixes-states.md)
- [605: lexicographic ranges ignored members with higher scores](bugs/605-lex-range-with-mixed-scores.md)
- [606: `lost-writes apply` repeated half of a transaction](bugs/606-apply-repeats-half-of-a-transaction.md)
- [607: `lost-writes apply --overwrite` also repeated an earlier incident](bugs/607-overwrite-repeats-earlier-incident.md)
- [608: `lost-writes apply` dropped a conflicting increment](bugs/608-apply-drops-equal-increment.md)
- [609: expiry was listed as a lost write, and `--overwrite` did not say what it replaces](bugs/609-expiry-listed-as-lost-write.md)
- [610: an emptied sink renewed a removed source's lease](bugs/610-learner-grants-lease.md)
- [611: a removed source refilled an emptied sink with older values](bugs/611-admission-below-served-epoch.md)
- [612: a second promotion undid a read of a synchronous key](bugs/612-read-of-unconfirmed-fork.md)
- [613: the recipes destroyed items, and accepted a logged-out token](bugs/613-recipes-lose-items.md)
- [614: `pending_writes` was 200 times too low for pipelined writes](bugs/614-pending-writes-omit-merged-writes.md)
- [615: a backup of a source without a lease claimed writes that it lacked](bugs/615-backup-without-lease.md)
- [616: the store migration filled a disk that had the documented space](bugs/616-migration-fills-disk.md)
- [620: simultaneous reads of a large hash exhausted the heap](bugs/620-finished-reads-stay-reachable.md)
- [621: reads of closed connections stayed queued without a bound](bugs/621-abandoned-reads.md)
- [622 and 623: a sink outage stopped the source's writes, and they stayed refused](bugs/622-sink-outage-fills-disk.md)
- [624: a leader with free space filled its followers' disks](bugs/624-leader-fills-followers.md)
- [625: a sink filled its reserve, and then applied no delete](bugs/625-full-sink.md)
- [626: a compaction that did not fit failed in a loop](bugs/626-compaction-fills-disk.md)
- [627: a full disk refused writes that shrink a paged collection](bugs/627-full-disk-refuses-shrinking.md)
- [628: overload alone caused thousands of elections](bugs/628-overload-causes-elections.md)
- [629: a busy source reported partitions without a leader](bugs/629-busy-leader-reported-missing.md)
- [630: planned leader moves failed queued writes](bugs/630-planned-move-fails-writes.md)
- [631: a slow node kept its leaders](bugs/631-slow-node-keeps-leaders.md)
- [632: the pages of replaced collections accumulated, and stopped expiry](bugs/632-replaced-pages-accumulate.md)
- [633: one long write delayed costly writes of all other slots](bugs/633-one-write-permit.md)
- [634: a replay stalled after a restart of the source's node](bugs/634-replay-waits-for-empty-pool.md)
- [635: one sink node without links blocked every failover](bugs/635-coordinator-without-links.md)
- [636: automatic failover chose a sink with a full disk](bugs/636-failover-to-full-disk.md)
- [637: a source that was lost just after its creation was never replaced](bugs/637-failover-after-creation.md)
- [638: read errors blocked a partition or a refill, and other disk errors halted a node at once](bugs/638-failing-disk.md)
- [639: a moved partition that lost all replicas could not be created again](bugs/639-moved-partition-lost.md)
- [640: `/readyz` passed during a refill](bugs/640-readyz-during-refill.md)
- [641: signals that fell under overload, and exceptions that futures discarded](bugs/641-signals-and-futures.md)
- [650: fullsync sent whole values after a second cut, or beside a paused sink](bugs/650-repairs-sent-whole.md)
- [651: the fullsync of one large slot was quadratic](bugs/651-large-slot-quadratic.md)
- [660: one command's refusal failed others](bugs/660-refusal-fails-other-commands.md)
- [661: a source without a lease refused reads that met an expired key](bugs/661-read-without-lease.md)
- [662: a large collection could not be trimmed, copied or combined](bugs/662-large-collection-writes.md)
- [663: `RESTORE` refused a `DUMP`, and an upgrade broke a transaction](bugs/663-restore-and-upgrade-limits.md)
- [664: an emptied sink needed commands that nothing named, and an interrupted `sink remove` left a pause](bugs/664-emptied-sink-and-interrupted-removal.md)
- [665: after a power loss of the source, `lag_seconds` is 57 years](bugs/665-unknown-lag-after-reboot.md)
- [666: the scrub ignored its minimum rate, and one large value forced a copy of all files](bugs/666-scrub-rate-and-large-value.md)
- [667, in part: a wrong time remaining after a second cut](bugs/667-progress-after-second-cut.md)
- [667, the rest: a busy key is "absent", and a replay is called a fullsync](bugs/667-dashboard-lookup-and-replay.md)
- [668: two value formats missed their link cost](bugs/668-gzip-levels-and-numbered-keys.md)
- [690: a move erased the only copies of a partition whose disks were unmounted](bugs/690-move-of-empty-group.md)
- [691: one zone held half of the metadata voters](bugs/691-metadata-voters-of-one-zone.md)
- [692: an emptied node never found its site after all nodes of its file had left](bugs/692-emptied-added-node.md)
- [693: after a backward clock step, each leader change waited for the sinks](bugs/693-clock-step-repeats-barrier.md)
- [694: a zone that is lost during a move stops a partition](bugs/694-zone-loss-during-move.md)
- [700: a source on disks from during a reset never refilled its sink](bugs/700-reset-on-older-disks.md)
- [701: the loss window ignored a silent member](bugs/701-window-ignores-silent-member.md)
- [702: `lost-writes list` was refused just after a heal](bugs/702-list-before-first-connection.md)
- [703: a site on older disks served old values although its markers had survived](bugs/703-older-disks-beside-markers.md)
- [710: a purged lost delete of a key that the new source had changed was not listed](bugs/710-purged-delete-not-listed.md)
- [711: a failed `lost-writes apply --overwrite` could replace a later write](bugs/711-late-overwrite.md)
- [712: a drill's backup replaced the real sinks' data without `--force`](bugs/712-restore-of-a-drill.md)
- [713: expiry fell behind pipelined writes without a bound](bugs/713-expiry-behind-pipelined-writes.md)
- [720: the repair of a dead node filled all other disks](bugs/720-repair-fills-disks.md)
- [721: a node with an unreadable log did not start on a full disk, or after a second error](bugs/721-second-unreadable-log.md)
- [722: five seconds of a full disk made `lost-writes apply` refuse everything](bugs/722-full-disk-purges-few-tombstones.md)
- [723: a former source with a full disk never rejoined](bugs/723-full-former-source.md)
- [730: a moderate delay moved all leaders of a node with a cold-cache cost](bugs/730-moderate-delay-empties-node.md)
- [740: `import` completed a collection whose chunks the target had lost](bugs/740-import-through-failover.md)
- [741: `WAIT` confirmed a write that its site had rolled back](bugs/741-wait-after-rollback.md)
- [742: `KEYS` and `SCAN` omitted the keys of a node that an idle client did not know](bugs/742-keys-with-old-topology.md)
- [743: a transaction continued after one command had exceeded a limit](bugs/743-limit-error-in-transaction.md)
- [744: `import` missed a failover of a standalone origin](bugs/744-import-ignores-role.md)
- [745: `WAIT` at a cut-off former source confirmed a write that changed no byte](bugs/745-wait-for-unchanged-write.md)
- [746: `WAIT` counted a sink that refused the written key](bugs/746-wait-counts-quarantined-sink.md)
- [760: listing the lost writes of one large slot was quadratic](bugs/760-lost-writes-of-large-slot.md)
- [765: a hung read stopped a sink's partition without a handover](bugs/765-hung-prefetch-at-a-sink.md)
- [766: a forwarded write's wait for the partition's thread was not counted](bugs/766-forwarded-write-waits-for-the-partition.md)
- [775: a saturated node kept its leaders beside idle peers](bugs/775-saturated-node-keeps-leaders.md)
- [785: after an interrupted repair, large chunks blocked a slow link](bugs/785-large-chunks-after-interrupted-repair.md)
- [790: a window was final beside a removed source that still accepted writes](bugs/790-final-window-beside-removed-source.md)
- [791: `lost-writes apply --overwrite` repeated a write that an earlier source had repeated](bugs/791-overwrite-at-third-source.md)
- [792: the next switchover forgets a removed silent member](bugs/792-switchover-forgets-removed-member.md)
- [800: a former source answered outdated reads after a pause of 2 to 5 s](bugs/800-read-after-short-pause.md)
- [801: `WAIT` at a sink counted a promoted site for a write that changed no byte](bugs/801-wait-at-sink-for-unchanged-write.md)
- [802: a synchronous write that changed no byte was acknowledged without any sink](bugs/802-unchanged-synchronous-write.md)
- [803: a new leader showed a write that one of two required sinks had](bugs/803-write-confirmed-as-fork.md)
- [804: a former source answered a read after a pause of its followers](bugs/804-outage-starts-late.md)
- [810: `lost-writes apply --overwrite` replaced a write that followed its start](bugs/810-overwrite-limit-after-row-copy.md)
- [811: an upgrade shrank an open loss window](bugs/811-upgrade-shrinks-open-window.md)
- [820: one missing old key forced a copy of all files](bugs/820-missing-key-forces-files.md)
- [821: a removal erased the record of a node's recovery](bugs/821-removal-forgets-recovery.md)
- [830: `COPY` of a hash with large values exhausted the heap](bugs/830-merge-of-large-values.md)
- [840: `status` took any task over 800 ms for a missing leader](bugs/840-long-task-counts-as-missing-leader.md)
- [841: a wait for the disk held a worker that all partitions share](bugs/841-disk-waits-hold-workers.md)
- [842: a suspended write waited for its prefetch after the leadership had ended](bugs/842-suspended-write-outlives-leadership.md)
- [843: a write that missed the cache blocked its partition, and delayed a handover](bugs/843-uncached-write-blocks-partition.md)
- [844: background deletes read the disk on the partition's scheduler (open)](bugs/844-background-deletes-read-on-scheduler.md)
- [845: the queue exceeds a small bound for one commit (open)](bugs/845-queue-exceeds-bound-for-one-commit.md)
- [850: a large value on a slow link made a healthy source refuse writes](bugs/850-large-value-delays-lease.md)
- [851: no site took over if a needed sink started late](bugs/851-late-sink-blocks-failover.md)
- [852: `WAIT` confirmed a lost write that changed no byte, once the link had healed](bugs/852-unchanged-write-after-heal.md)
- [853: a former source served after its majority was out for under 5 s](bugs/853-forced-promotion-beside-connected-node.md)
- [854: nodes without links replicated nothing for 22 s under a light load](bugs/854-link-failover-under-light-load.md)
- [855: `check` reported false violations after a late switchover](bugs/855-check-misses-late-switchover.md)
- [856: a backlog of the stream stopped a fullsync](bugs/856-backlog-starves-repairs.md)
- [860: a busy node used all of `node.memory`, stalled, and was killed](bugs/860-resident-memory.md)
- [870: a short cut reordered a pipeline, and every command returned OK](bugs/870-repeated-refusal-reorders-pipeline.md)
- [871: `sink add` of a drill site finalized the upgrade](bugs/871-added-site-finalizes-upgrade.md)
- [A node's start could delete its log archive](bugs/archive-deleted-at-start.md)
- [An added node assumed that its replicas had other copies](bugs/assumed-replication-factor.md)
- [`backup list` listed nothing if one manifest was damaged](bugs/backup-list-damaged-manifest.md)
- [`promote --dry-run` was narrower than the promotion](bugs/dry-run-narrower-than-promotion.md)
- [A sink that is added again served values that a promotion omitted](bugs/joining-sinks.md)
- [Misleading diagnoses of a lag](bugs/lag-diagnosis.md)
- [A leader without a link stopped its partitions' replication](bugs/leader-without-link.md)
- [A full disk refused writes that free space](bugs/low-disk-space-removals.md)
- [A starting node deleted the high-water mark of a briefly absent directory](bugs/mark-of-absent-directory.md)
- [Offers and applied lost writes exhausted the heap](bugs/offer-memory.md) *(adoption)*
- [Reproduction scripts that have no verdict](bugs/reproduction-scripts.md)
- [A restored site closed the window of its former disks as empty](bugs/restored-source-closes-window.md)
- [Seed 400001330: the checker demands too wide a window of a restore](bugs/seed-400001330-restore-window.md)
- [`UpgradeCheck` missed the middle of the fullsync of 0.2.0](bugs/upgrade-check-setup.md)
- [Verdicts on recorded bugs, leads and exceptions](bugs/verdicts.md)
- [A loss window omitted the writes of a removed site](bugs/window-omits-removed-site.md)
- [Wrong answers that the benchmark counted](bugs/wrong-answers.md)
