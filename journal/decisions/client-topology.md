# The topology that clients see, and complete scans

Release 0.1.0 listed followers to every library but redis-py ([client-protocol.md](client-protocol.md)). A review found
that Valkey GLIDE then scanned 333 of 1,000 keys without an error, node-redis with `useReplicas` could not connect,
ioredis with `enableAutoPipelining` failed 98 of 37,880 writes in a graceful restart, and a scan during a restart
returned 13,325 of 20,000 keys.

## What the libraries assume

| Library and file | Assumption | Consequence here |
|---|---|---|
| node-redis 6.4, `cluster-slots.js` | An address has one role; a change of role closes its connection. | Leaders only, unless the library is known to accept two roles. The old list of exceptions failed silently for each unknown library. |
| GLIDE, `cluster_scan.rs` | A node's scan has covered the slots that it owns, if its epoch did not change meanwhile. | The epoch is the sum of all terms, so it changes with each election. |
| ioredis 6.2, `autoPipelining.js`, `Pipeline.js` | Slots with equal node lists when a command is queued still have equal lists when the pipeline is sent. | Leaders only would not do: a node's partitions move to different nodes at different times. Each partition gets a list that encodes its number in binary. |
| Lettuce 7.9, `ClusterTopologyRefreshOptions` | Redirects refresh the topology at most every 5 s. | A stopping node redirects for up to 7 s instead of 3 s. |

Repeating the leader once per partition number was rejected for ioredis: at 256 partitions the reply would have about
2 MB. One race remains in ioredis itself: between a `MOVED` and the refresh that follows, only the redirected slot has a
new group, so a second command for that slot can fail its pipeline.

A partition without a leader used to be shown at a reachable replica, which on an isolated node is the node itself.
Doing so only while a majority is reachable was rejected, because peers expire one at a time. It now stays at its last leader.

## Scans

A client takes the owners at one time and scans them later, in any order. So each node must cover what it owned then.

| Option | Result |
|---|---|
| Fail when a leader has moved since the cursor was issued | Does not see a move between the scans of two nodes. |
| Each node scans the partitions that prefer it | A node that is down is not in the client's list, and its substitute may restart before its turn. |
| Each node scans all its replicas | Three to five times the work at all times, and wrong after a replica has moved. |
| Store the recently led partitions on disk | Wrong with an empty or older disk. |
| **Cover what was led in the last 11 minutes, and everything for 11 minutes after a start** | Chosen. It needs no agreement between nodes. A partition without a local replica is read on its leader. |

The cost is duplicates, and at most 11 minutes of extra scanning per restarted node. A new site would return each key
from every node, so a partition that is found empty after the leadership or the start is released at once.
