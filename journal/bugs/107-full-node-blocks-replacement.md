# Bug 107: a node with a full disk blocked its own replacement

- **Found by** an independent model that tested one site.
- **Symptom.** The new node had received nothing after 60 s.
- **Cause.** A group sends one snapshot at a time, and a node four. The full node answered polls without installing anything, so its transfers never timed out.
- **Fix.** A transfer without progress for 10 s is closed when another node needs its group or its permit, and its receiver gets one permit at a time until it makes progress (`OutgoingSnapshots`). A plain timeout would never let a slow receiver finish.
- **Test.** `SnapshotAdmissionTest.stalledReceiverDoesNotBlockAnotherFollowerOfItsGroup`, `stalledReceiverDoesNotBlockTheSnapshotsOfOtherGroups`
- **Cost.** A slow receiver may have to resume its transfer.
