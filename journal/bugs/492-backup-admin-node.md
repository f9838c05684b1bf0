# Bug 492: a backup failed with the node of `--admin`

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** The command exited with 1 when that node was killed, although every partition had two running replicas.
- **Cause.** `SiteConnection` sent all requests but copy steps to one node, and repeated none after a transport error.
- **Fix.** A backup continues at another node of the replica map. That node must report the same site name and epoch identifier, because behind a
  tunnel its address can belong to another deployment. A restore still fails with that node, and is repeated, as its manual says.
- **Test.** `BackupTest.backupSurvivesTheFailureOfItsAdminNode` failed without the fix. `SiteConnectionTest.failoverRequiresTheSameSiteAndEpoch` covers the identity check.
- **Cost.** One status request per backup. A request that was forwarded to the killed node waits for its timeout of 30 s.
