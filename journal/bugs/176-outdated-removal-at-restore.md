# Bug 176: a removed sink excluded a live sink from a restore

- **Found by** an independent model that tested backups.
- **Symptom.** Sites C and B were removed, and C was added again. The restored source served rolled-back keys with B as its only sink.
  In the opposite case, a sink's record of an earlier `sink add` cancelled a `sink remove` at the restored source.
- **Cause.** The versions of the site list were lost with the disks, so every change that another site remembered superseded the restored source's.
- **Fix.** An empty site takes only additions of unknown sites from gossip, and merges the rest once it has an epoch; a source then overrules removals.
  The upper bits of a version hold the epoch number, and a restore assigns its epoch to the changes that were made at the empty site.
  Every empty site accepts `sink add`, which a refused restore advises; only the `initial_source` did.
- **Removals from a higher epoch.** A rerun of a random sequence of runbooks showed that a restore without `--above-epoch` still accepted those, before it had raised its own epoch.
  A source now defers them until it has raised its epoch or is demoted. `outdatedRemovalFromAHigherEpochDoesNotExcludeASink` read `["old"]` before.
- **Rejected.** Comparing with the backup's list: the backup can be older than both the removal and the second addition.
- **Test.** `RestoreMembershipTest`
- **Cost.** A removed site that the configuration still lists is a sink again after a restore, which waits for it until `sink remove`.
