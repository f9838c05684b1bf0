# Bug 702: `lost-writes list` was refused just after a heal

- **Found by** `TransientStateTest.listWaitsForTheEndOfARejoin`, after another change had moved its schedule.
- **Symptom.** The command advised `--partial`, although the rejoin ended a moment later.
- **Cause.** It waited only while the link to the source was up. The epoch had arrived on the source's connection, before this site had dialed its own.
- **Fix.** It also waits for 3 s after a promise.
- **Test.** That one.
- **Cost.** None.
