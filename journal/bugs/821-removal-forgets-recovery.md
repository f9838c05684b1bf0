# Bug 821: a removal erased the record of a node's recovery

- **Found by** seed 2011200 of `RandomFaultRun`, which combines membership changes with moves between hosts. It was not reproduced with processes.
- **Symptom.** A group had two leaders, and one confirmed a stale read. In the test below, committed entries were replaced.
- **Cause.** A node recovered on another host, left the group, and rejoined with its log, so without a new recovery. The removal had dropped its [recovery position](006-former-path.md#a-former-host).
  When it returned to the outdated directory on its former host, it formed a majority with a lagging replica. A node normally deletes a removed replica, but not if it misses the end of one move and the start of the next.
- **Fix.** A configuration keeps the positions of former members.
- **Test.** `FormerHostTest.moveStaysRecordedWhenTheNodeIsRemovedAndRejoinsWithItsLog`, which changes one voter at a time, as release 0.4.0 does.
- **Cost.** About ten bytes per former member in each configuration entry.
