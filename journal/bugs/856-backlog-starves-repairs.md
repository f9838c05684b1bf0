# Bug 856: a backlog of the stream stopped a fullsync

- **Found by** an independent model that tested the limits of replication.
- **Symptom.** Beside a sink near its capacity, a fullsync with a few keys left stood still, once for 150 s. Its slot groups showed none of the stream meanwhile.
- **Cause.** The stream may fill a session's window to 2 MiB above the limit of the repairs, so any backlog kept them out.
- **Fix.** Repairs may always have 512 KiB unconfirmed.
- **Test.** `RepairBesideBacklogTest` keeps a backlog of 12 MB. The fullsync ends within 40 simulated seconds, and had not ended after 120 s before.
- **A wrong guess.** The first test had a growing backlog, and the fix changed nothing there. A repair is read at the source's current position, so each round waits until the stream gets there. That sink cannot catch up in any case.
- **Cost.** A session's window grows by up to 512 KiB and one packet.
