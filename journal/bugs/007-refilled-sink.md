# Bug 7: a refilled sink went back in time

- **Found by** reasoning in [disk-rollback.md](../decisions/disk-rollback.md); an independent model that tested takeover reproduced it.
- **Symptom.** (a) A sink started without its disks, refilled and served. On its former disks it then returned older values. (b) A sink that had lost its disks refilled from a promoted site that lacked a value which the sink had shown.
- **Cause.** (a) The former disks are consistent, and nothing outside them recorded that the node had served from others.
- **Fix.** (a) Each node lists, in its marker directory, the incarnations of each Raft group from which it has served. A replica of an earlier one answers `LOADING`, and the site cannot be promoted, until it has caught up. Refusing to start was rejected, because a sink can repair itself.
- **Not fixed.** (a) remains on machines that lack the marker directory, or after a crash between the first answer and the file's sync. [Bug 703](703-older-disks-beside-markers.md) has fixed a clock that was set back.
  (b) has no fix: once every copy of the value is lost, the sites' state equals one in which it was never shown. Only never refilling would be safe.
  If the former source survives, the value is its lost write; but no site knows which lost writes the sink had shown.
  All of them would have to be adopted without the operator, and the sink could serve nothing until that source returned. That was rejected by reasoning.
  A second attempt looked for a record of what the sink had shown. The former source knows only a lower bound, because a sink shows a change before its acknowledgement arrives.
  An upper bound in the marker directory would need a sync before each change is shown, and is lost with the host.
  With or without a bound, the value is unavailable while the former source is, and it keeps only the last lost write of each key.
  `lost-writes apply` before the sink refills avoids the bug, as `AdoptionLimitTest` shows.
  `AdoptionLimitTest.refilledSinkShowsNoOlderValue` is the expected failure.
- **Test.** `RemountedDiskTest`
- **Cost.** One small file per node, written when a partition first serves.
