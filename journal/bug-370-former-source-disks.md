# Bug 370: a crashed source's former disks answered with old values

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** A site became the source and crashed, was refilled on new disks, and then started on the former ones while cut off. 200 of 200 reads went back, and it gave a backup.
- **Cause.** `IncarnationGuard` took a promotion after the flushed state for proof that the other replicas had caught up. The replay of the old log produced one.
- **Fix.** A sink must also have confirmed that epoch's writes since this node started. Comparing log indexes would not do, since another replica's former log can be longer.
- **Test.** `RemountedSourceDiskTest.promotionInTheReplayedLogProvesNothing`, seen failing.
- **Open.** A sink that has been cut off since before the failover also confirms the replayed epoch (`outdatedSinkAdmitsTheFormerDisks`). The marker would have to store the epoch that the node has served.
- **Cost.** A node that was down while its remounted site caught up and was promoted answers only once a sink is reachable, or its marker is deleted.

The same model found that the marker refuses current disks after an upgrade from 0.1.0, a restore, a return to 0.1.0 and a second upgrade:
all groups of 0.1.0 have one incarnation. The way back in the manual now erases the marker with the disks. The product is unchanged, and `status` names that remedy.
