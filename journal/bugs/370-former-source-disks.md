# Bug 370: a crashed source's former disks answered with old values

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** A site became the source and crashed, was refilled on new disks, and then started on the former ones while cut off. 200 of 200 reads went back, and it gave a backup.
- **Cause.** `IncarnationGuard` took a promotion after the flushed state for proof that the other replicas had caught up. The replay of the old log produced one.
- **Fix.** A sink must also have confirmed that epoch's writes since this node started. Comparing log indexes would not do, since another replica's former log can be longer.
- **Test.** `RemountedSourceDiskTest.promotionInTheReplayedLogProvesNothing`, seen failing.
- **Cost.** A node that was down while its remounted site caught up and was promoted answers only once a sink is reachable, or its marker is deleted.

## An outdated site confirmed the former disks

- **Found by** a review of that fix; the case of a source by a search for the same mistake.
- **Symptom.** A sink that had been cut off since before the failover confirmed the replayed epoch, and the former disks served. So did a sink's former disks once they had caught up with a replaced, unfenced source.
- **Cause.** The marker did not tell how new the served data was.
- **Fix.** It stores the highest epoch served from the latest disks. Former disks need a source in at least that epoch, or a promotion with a higher number.
- **Tests.** `outdatedSinkDoesNotAdmitTheFormerDisks` ("[old values]") and `outdatedSourceDoesNotAdmitTheFormerDisks` ("[read]"), both seen failing.
- **Cost.** Eight bytes per partition in the marker, and one write of it per epoch. If the served epoch's source is lost for good, former disks wait for a higher epoch or for the deletion of the marker.
- **Limit, from the code.** The former disks still serve if their own epoch has the higher number and a sink follows it. They are then the rival that wins, as in bug 5.

## A second upgrade from 0.1.0

The same model found that the marker refuses current disks after an upgrade from 0.1.0, a restore, a return to 0.1.0 and a second upgrade:
all groups of 0.1.0 have one incarnation. The way back in the manual now erases the marker with the disks. The product is unchanged, and `status` names that remedy.

It stays open. A directory that 0.1.0 has created anew and a snapshot from before the first upgrade have the same identity and incarnation, so admitting the one would serve the other's old values.
`NodeTest.secondUpgradeFromTheFirstReleaseServes` is the expected failure; it emulates that marker and identity instead of running 0.1.0.
