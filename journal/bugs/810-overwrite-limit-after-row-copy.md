# Bug 810: `lost-writes apply --overwrite` replaced a write that followed its start

- **Found by** an independent model that tested upgrades and lost writes, in 2 of 2 runs on real processes.
- **Symptom.** A plain `apply` had repeated 100,000 writes. A client wrote a conflicting key 3 s after `--overwrite` had printed its preview, and the command replaced that write 10 s later.
- **Cause.** Each partition read its limit ([bug 711](711-late-overwrite.md)) when the request to apply arrived. The copy of rows from [bug 791](791-overwrite-at-third-source.md) preceded that.
  A request that was repeated at a new leader read a later limit too.
- **Fix.** The command reads the limits of all partitions first, and sends them with each request.
  A second model then found the same gap during the preview, which is a request of its own and took 1.3 s for 200,000 writes. The preview now reads the limits before its scan, and the command line returns them as `overwrite_limit`
  (`CancelledApplyTest.overwriteKeepsAWriteThatFollowsItsPreview`).
- **Test.** `CancelledApplyTest.overwriteKeepsAWriteThatFollowsItsStartButPrecedesItsFirstPage` failed before.
  `TransientStateTest.applyContinuesInARaisedEpoch` had relied on the late limit: it expected the replacement of a write that was still on the link at the start. It now waits for that write first.
- **Cost.** One more call within the site. A write within the lag before the start stays a conflict, because the site cannot tell it from a later one.
