# Bug 89: a former source's `sink remove` stopped replication at the new source

- **Found by** an independent model that tested takeover.
- **Symptom.** The cut-off former source removed a sink and rejoined. The new source dropped that sink without a message.
- **Cause.** `SiteGossip` accepted the entry with the higher version, whichever source had made it.
- **Fix.** Gossip carries the sender's epoch. The newest source answers a removal that it has not made with a higher version, and a sink does the same for a removal of its own source. Ordering entries by epoch was rejected: the stale removal has the same epoch as the entry that it replaces.
- **Test.** `SinkMembershipTest.formerSourceCannot*`
- **Cost.** A removal that the promoted site had missed must be repeated there. Gossip is 8 bytes longer.
