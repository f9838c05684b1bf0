# Bug 611: a removed source refilled an emptied sink with older values

- **Found by** an independent model that tested changes of the members.
- **Symptom.** A balance went from 200 back to 100, and a deleted key returned, at a sink that reported `streaming`.
- **Cause.** The removed source knew no other member to ask. The sink's marker directory held the epoch that it had served, but only remounted disks were compared with it.
- **Why the simulation missed it.** A site that lost its disks always lost its markers too, and exemption 7b covered that.
- **Fix.** The learner's request has the highest served epoch of each of its nodes. A source that does not know one of them needs `sink reset`. Knowing is stricter than being higher: a removed source can raise its own epoch.
  The first version repeated the check after a raise had interrupted an admission, so a restore of all sites could leave a sink waiting. An independent model found that; `AdmissionRulesTest` failed before.
- **What remains.** If the markers are lost too, and the sink reaches only the removed source, both are in the state of a run in which that source was only powered off. It must admit the sink in that run.
  A source that runs 0.4.0 ignores the new field.
- **Tests.** `MemberCatchUpTest.removedSourceDoesNotAdmitAnEmptiedSinkThatHasServedALaterEpoch`. `RemovedRuleTest` runs it without the rule, and `MonotonicSinkReads` then fails it. In two thirds of the random seeds, the markers now survive the disks.
- **Cost.** One call to the site's nodes per request. Of two sites, a sink that was promoted in a cut and then emptied needs `sink reset`.
