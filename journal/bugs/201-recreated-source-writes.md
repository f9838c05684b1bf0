# Bug 201: the writes of a source that was created again were unreachable after a failover

- **Found by** an independent model that followed the runbooks.
- **Symptom.** The runbook said to fail over and then copy that site's keys. They answered `LOADING`, were not listed, and `sink reset` erased them.
- **Cause.** The promotion fences the site, and a reset exported no writes of another deployment.
- **Fix.** A site that created the deployment that it leaves exports its writes like any former source.
  Serving them after the failover was rejected: the site would report itself ready while it lacks all other keys.
- **Test.** `RoleChangeTest.resetOfARecreatedSourceListsItsWrites`
- **Cost.** Such a site keeps its former values on disk until `lost-writes apply` or `discard`.
