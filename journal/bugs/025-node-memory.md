# Bug 25: large writes took a node beyond `node.memory`

- **Found by** the measurements of [heap bounds](../decisions/heap-bounds.md).
- **Symptom.** Under 24 concurrent writes of 20 MB, nodes of 256 MiB and 1 GiB in a site of three reached 1,235 and 1,267 MiB. A node of 1,536 MiB in a site of five reached 1,572 MiB.
- **Cause.** The heap may grow to 640 MiB plus 64 MiB per peer, but storage was sized as if it took a third of the budget.
- **Fix.** Storage yields the difference, down to 300 MiB. The node of 1,536 MiB now reaches 1,408 MiB. Each case ran once.
- **Not fixed.** That heap and the JVM alone exceed a smaller budget. A lower limit needs fewer copies of a write, which is copied about ten times.
- **Failed attempt.** Lower heap limits, for one node of 384 MiB under 48 writes of 16 MB, one run each. With values of 16 KB it reaches 188 MiB.
  One write at a time reaches 924 MiB and eight reach 912 MiB, so admitting fewer gains nothing. A heap of 384 MiB gives 689 MiB with eight writers.
  With one writer, 256 MiB gives 561 MiB, and with 128 MiB the node closes the connection.
- **Second failed attempt.** Other collectors under the same load with eight writers, one run each: 923 MiB by default, 909 MiB with the serial collector,
  901 MiB with G1 set to collect and shrink early, and 871 MiB with ZGC and a soft limit of 76 MiB. No such setting comes near 384 MiB.
- **Fewer copies.** Four encoders copied a large array into their buffer and again into their result. `ByteWriter.createGathering` copies it once.
  Under the same load, one run each, heap allocation per write fell from 12.3 to 9.3 times its size on one node, and from 38 to 30 on three.
  The peak resident size did not follow: 1,016 MiB before, 978 and 1,005 MiB after.
- **Why that is not enough.** Collections leave 80 to 230 MiB, but G1 lets large garbage fill the heap, to about 610 MiB, before its next one.
  The other 390 MiB are outside the heap, and alone exceed the script's budget. Each write is there twice, as a record and as a queue row, in the redo log and again in a memtable.
  A budget of 384 MiB needs values that are stored, logged and queued in chunks.
- **Test.** `WritePipelineTest.largeWriteIsCopiedFewTimes` (39 copies in three simulated nodes before, 30 after); `DeploymentConfigTest.leavesStorageNoMemoryThatTheHeapMayNeed`; the expected failure `known-issues/clients/large_writes_exceed_node_memory.py`
- **Cost.** In three sites of three nodes, a default node has 768 MiB for storage instead of 917 MiB.

## Where the memory is

The script's node has 384 MiB, and a value has 15.3 MiB. All figures are single runs. With values of 16 KB the node reaches 177 MiB, which leaves room for 13 copies.
With the large values it reaches 935 MiB with eight writers, and 991 MiB with one. Heap copies are from allocation events; native ones follow from the code and from the mappings in `smaps`.

| Stage | Copies | Memory |
|---|--:|---|
| Request argument; record | 1; 1 | Heap |
| Encoded changes; log entry | 1; 1 | Heap. Raft and the write buffer share these arrays and the record. |
| Buffer of the log's writer | 1.25 | Heap |
| Queue row; the same with its checksum | 1; 1 | Heap |
| Encoded batch: the record and the queue row | 2 | Heap |
| `WriteBatch`, while RocksJava constructs it; afterwards, as the redo log | 6; 2 | Native |
| Memtable | 2 | Native |
| Flush: a block and its compression buffer | 2 | Native |
| Compaction: **one block of every input run** | up to 20 | Native |

The heap reached 620 MiB, mostly garbage, and the large native mappings 195 to 240 MiB. The script has no link and no follower, which add more.

A row cannot span blocks, so the last stage does not depend on the write path. `journal/LargeValueSpike.java`, in the commit "Add a spike of RocksDB's memory for large values",
gives RocksDB alone its best case: one writer, no heap copy, no redo log, a flush after each batch, and one compaction of 16 runs.

| Storage of a value | Peak above the idle process |
|---|--:|
| One row | 286 MiB |
| Two rows, as record and queue row | 318 MiB |
| The same, ending before the first compaction | 61 MiB |
| Twice, in rows of 125 KB | 67 MiB |
| Twice, in RocksDB's blob files | 62 MiB |

**So a value that is one row of a table file needs 177 + 286 = 463 MiB, even if the write path copies nothing.** Removing copies could at best make the script pass while its partitions have
too few files to compact. A fix needs both of these:

1. Values in pieces, or in blob files. Blob files are fewer lines in the store, but transfers, backups and the choice of compactions then have a second kind of file.
   Pieces can be the [sub-rows](../decisions/store-format-3.md#2-sub-rows-and-range-reads) of paged collections, which need no further format.
2. At most nine heap copies at a time, garbage included, for all concurrent writes and peers. One write now allocates that many on one node, so the request, the log entry and the queue row must be in pieces too.

## At release 0.4.0

The bug stays open. Below 463 MiB it is a limit of a store that keeps a value in one row, as shown above. From there to about 1.4 GiB it is not: the copies cause it.
Single runs with eight writers, 768 MB in all, on a busy host:

| Deployment | `node.memory` | Value | Peak, MiB |
|---|--:|--:|---|
| One node | 384 MiB | 16 MB | **992** |
| One node | 576 MiB | 1 MB | 384 |
| One node | 768 MiB | 2 MB | 552 |
| One node | 1,536 MiB | 16 MB | 1,039 |
| Two sites of three nodes | 1,536 MiB | 16 MB | 1,188 to 1,371 at the source, 801 to 835 at the sink |

So the default of 2 GiB is not affected. Refusing large values at a small node was rejected: a follower or a sink must apply what a larger leader has accepted,
and programs that write them to the small nodes of `local` would break.

Three further single runs of the script's load separate the heap from the rest, by sampling `smaps` every 30 ms. Native memory tracking attributes only about 125 MiB of the rest to the JVM.

| Heap | Peak, MiB | Peak outside the heap, MiB |
|---|--:|--:|
| Default | 975 | 393 |
| A full collection after every 10 ms without one | 713 | 353 |
| Limited to 320 MiB | 719 | 405 |

So even collecting after each large write would save only about 260 MiB.

## With values in pieces or in blob files

Both designs above were then measured in a whole node of 384 MiB, under the script's 48 writes of 16 MB. For pieces, each value was a list of 250 elements,
whose [pages are logged in batches of 1 MiB](../decisions/spilled-writes.md). For blob files, a throw-away build set `enable_blob_files` and a `min_blob_size` of 1 MiB in all families.
"Collected" is a full collection after every 10 ms without one. These are single runs, at a load average of 40 to 90.

| Storage | Heap | Writers | Peak, MiB | Duration, s |
|---|---|--:|--:|--:|
| One row | Default | 8 | 943 | 28 |
| Blob files | Default | 8 | 821 | 29 |
| Blob files | 256 MiB | 1 | 465 | 33 |
| Blob files | Collected | 1 | 407 | 68 |
| Pieces | Default | 8 | 619, with one write refused | 35 |
| Pieces | Default | 1 | 513 | 28 |
| Pieces | 192 MiB | 1 | 391 | 33 |
| Pieces | Collected | 8 | 507 | 102 |
| Pieces | Collected | 1 | **370** | 143 |

So the budget can be met, but only with all of these: pieces, one large request at a time, and a heap that is collected at once. That run took five times as long.
It was not built for strings. Pieces at fixed offsets would lose the deltas of a value whose bytes shift, and no pieces keep those of a zlib stream, so the link would pay for the memory at every node size.
The bug stays open.
