# Bug 491: a runbook left a site without replicas and without a reported cause

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** Two of three source nodes were emptied, and a sink was promoted. After the runbook's "empty the site's other nodes too",
  no partition had a leader for 90 s, and `status` had no outage.
- **Cause.** The running empty nodes had fetched the survivor's metadata, and passed it back. Fetched metadata forbids a new metadata group,
  so none of them started a replica, and only started replicas reported an outage. The runbook did not say to stop the site.
- **Fix.** The runbook stops all nodes first. A node without replicas reports the metadata group's lost majority for every partition,
  and the cause says to stop all nodes. If a node keeps running, the site still waits for that restart.
- **Rejected, not built.** Forming the group again with the fetched site identifier lets a returning disk mix two logs; see [disk-rollback.md](../decisions/disk-rollback.md).
- **Test.** `DataLossTest.siteWhoseSurvivorIsEmptiedLastReportsThatAllNodesMustStop` found no outage without the fix. On real processes,
  the former steps now show the cause, and the site refills if all nodes are stopped.
- **Cost.** None.
