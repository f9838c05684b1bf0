# Bug 43: a restored source ignored a sink that `sink add` had added

- **Found by** an independent model that tested backups.
- **Symptom.** The restore exited with 0 and served rolled-back data beside a running sink that its configuration did not list.
- **Cause.** The list of sinks was lost with the disks, and was taken from the configuration.
- **Fix.** The manifest lists the sites, and gateways remember unknown sites that dial them. `restore --as source` is refused before any change while either is unknown. Adding them automatically was rejected: a drill would take over the sinks of production, and any dialer could make itself a sink.
- **Test.** `BackupTest.restoreIsRefusedWhileASiteOfTheBackupIsUnknown`, `LinkHubTest.reportsAnUnlistedSiteWhileItDials`
- **Cost.** A restore into a smaller deployment needs `--ignore-site`.

## An unreachable sink that was added after the backup

- **Symptom.** The restored site served the backup's values, although its hosts had survived or another sink knew of that sink.
- **Cause.** Nothing outside the data directory named the sinks. And the adoption from a sink that returned during the restore ended the wait if a restart had lost its first gossip message.
- **Fix.** Each node lists the other sites in its marker directory, and the restore checks those lists too. A `Hello` names the sites that operators have added or removed,
  and a restored source answers it only once it knows them. A site that is added during the wait keeps the loss window provisional until it has answered.
- **Tests.** `RestoreMembershipTest.hostRemembersItsSinksAfterTheLossOfItsDisk` and `restoreWaitsForASinkThatOnlyAReturningSinkKnows`; both failed before.
- **Cost.** One small file per node, and those names in each `Hello`.

## What remains

A sink remains unknown on new hosts if it was added after the backup, is not configured, and neither it nor a site that knows it is reachable or awaited.
The backup, the configuration and all messages then equal those of a deployment without that sink, whose restore must finish.
`RestoreMembershipTest.restoreWaitsForAnUnreachableSinkThatWasAddedAfterTheBackup` is the expected failure.
