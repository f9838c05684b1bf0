# Bug 3: an emptied sink let the wrong promotion win

- **Found by** the simulation, whose checker then exempted it; an independent model that tested takeover reproduced it.
- **Symptom.** The only sink of a live source lost its disks and first reached an isolated rival. The live source was demoted.
- **Cause.** As in [bug 2](002-wiped-source.md).
- **Fix.** As in bug 2. The exemption in `FollowedSourceWins` is deleted.
- **Test.** `WipedSiteTest.wipedSinkDoesNotElectTheRival`
- **Cost.** As in bug 2.
