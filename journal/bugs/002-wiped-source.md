# Bug 2: intact sinks went back after their source had lost its disks

- **Found by** the simulation, whose checker then exempted it; an independent model that tested takeover reproduced it.
- **Symptom.** The wiped source accepted an earlier promotion that no site had followed. That promotion then counted as followed, and replaced newer values at the intact sink.
- **Cause.** Any site's acceptance made a promotion followed, even that of a site that had forgotten which epoch it followed.
- **Fix.** A site without an epoch refuses an unfollowed claim, and says that it abstains. The source counts as followed once a site with an epoch accepts it, or all other sites abstain. Filling the empty site without counting its vote was rejected: it would show values that the winner later replaces. The exemption in `FollowedSourceWins` is deleted.
- **Test.** `WipedSiteTest.intactSinkKeepsTheWritesOfAWipedSource`
- **Cost.** After a failover that no sink has followed, an empty or added site waits until every unreachable site has returned or been removed.
