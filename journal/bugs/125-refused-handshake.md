# Bug 125: during an upgrade, `promote` took a running source for unreachable

- **Found by** an independent model that tested upgrades.
- **Symptom.** An upgraded sink was promoted without a drain while the source of 0.2.0 accepted writes.
- **Cause.** Only replies and streams counted as contact, and a refused handshake allows neither.
- **Fix.** A refused handshake is contact. The command fails and names the refusal.
- **Test.** `ApparentSilenceTest.promotionIsRefusedWhileTheSourceRefusesHandshakes`
- **Cost.** A failover needs `--force` while a node at the source's address refuses this site.
