# Bug 790: a window was final beside a removed source that still accepted writes

- **Found by** an independent model that compared the manual with its promises.
- **Symptom.** A source was replaced and removed without being fenced. Later promotions reported `source_fenced: true`, and their "final" window moved back once that site returned.
- **Cause.** The fix of [bug 228](228-restore-forgets-removed-source.md) left such a site out of both `start` and `source_fenced`. Only the first is needed to keep later windows narrow.
- **Fix.** `source_fenced` is false while `unfenced_removed_sites` has an entry. `start`, `end`, `lossless` and each entry of `windows` are unchanged.
- **Tests.** Two tests of `SinkMembershipTest` and one of `RestoredLossWindowTest` had pinned the final window, and failed once they expected an open one. `LossWithinReportedWindow` rejects it too, and now checks `end` whenever the write's own window is closed.
- **Cost.** After a source is lost for good, a script that waits for `source_fenced` waits until a site of that name is added again. It can wait for `closed` in `windows` instead.
