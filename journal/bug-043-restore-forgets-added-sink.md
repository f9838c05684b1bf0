# Bug 43: a restored source ignored a sink that `sink add` had added

- **Found by** an independent model that tested backups.
- **Symptom.** The restore exited with 0 and served rolled-back data beside a running sink that its configuration did not list.
- **Cause.** The list of sinks was lost with the disks, and was taken from the configuration.
- **Fix.** The manifest lists the sites, and gateways remember unknown sites that dial them. `restore --as source` is refused before any change while either is unknown. Adding them automatically was rejected: a drill would take over the sinks of production, and any dialer could make itself a sink.
- **Test.** `BackupTest.restoreIsRefusedWhileASiteOfTheBackupIsUnknown`, `LinkHubTest.reportsAnUnlistedSiteWhileItDials`
- **Cost.** A restore into a smaller deployment needs `--ignore-site`.
- **Not fixed.** A sink remains unknown if it was added after the backup, is not configured, and neither it nor a site that knows it is reachable.
  On new hosts, the backup, the configuration and all messages then equal those of a deployment without that sink, whose restore must finish.
  A list beside the site marker would help only where the hosts survive. `RestoreMembershipTest.restoreWaitsForAnUnreachableSinkThatWasAddedAfterTheBackup` is the expected failure.
