# Bug 742: `KEYS` and `SCAN` omitted the keys of a node that an idle client did not know

- **Found by** reading the scan's scope, to explain the manual's statement that `KEYS` can omit keys.
- **Symptom.** A client reads the topology while a node is down or not yet added, and gets no redirect afterwards. Its `KEYS` over all known nodes then lacks that node's keys, without an error.
- **Cause.** The former leader stopped covering a partition after 11 minutes, or as soon as it was empty, whatever its clients knew. A leader change between known nodes never omitted a key.
- **Fix.** Each connection remembers the topology at its start, or the last one that it was sent. A partition that this node may have owned since then stays in its scans unless the leader has been an owner ever since.
- **Failed attempt.** Requiring only that the leader was an owner in that topology gave fewer duplicates. An independent model that tested the fix then refreshed on another connection during an outage, and keys were omitted.
  Every correct program already tolerates duplicates, and none tolerates an omission.
- **Test.** `NodeCommandsTest.keysCoversAPartitionUntilTheConnectionKnowsItsNewLeader` and `keysCoversAPartitionWhoseLeaderWasAbsentSinceTheConnectionLastSawIt`
- **Cost.** After a node has joined or returned, an older connection gets duplicates until it closes or asks for the topology.

## What remains

The client's topology can be older than its connection, because it connected lazily or again.
Let node X be the former leader of a partition, and N its leader. Client 1 knows N, and client 2 does not. Each opens a connection to X and sends `KEYS *`, so X receives equal bytes and gives equal replies.
If the reply has the partition, client 1 gets its keys twice. If it does not, client 2 lacks them. If it is an error, client 1 can never list keys.
So no server is exact for both. X chooses duplicates for 11 minutes, and for as long as a connection is evidence of client 2.
