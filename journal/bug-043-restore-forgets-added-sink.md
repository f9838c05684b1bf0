# Bug 43: a restored source ignored a sink that `sink add` had added

- **Found by** an independent model that tested backups.
- **Symptom.** The restore exited with 0 and served rolled-back data beside a running sink that its configuration did not list.
- **Cause.** The list of sinks was lost with the disks, and was taken from the configuration.
- **Fix.** The manifest lists the sites, and gateways remember unknown sites that dial them. `restore --as source` is refused before any change while either is unknown. Adding them automatically was rejected: a drill would take over the sinks of production, and any dialer could make itself a sink.
- **Test.** `BackupTest.restoreIsRefusedWhileASiteOfTheBackupIsUnknown`, `LinkHubTest.reportsAnUnlistedSiteWhileItDials`
- **Cost.** A restore into a smaller deployment needs `--ignore-site`. A sink that was added after the backup and is unreachable remains unknown.
