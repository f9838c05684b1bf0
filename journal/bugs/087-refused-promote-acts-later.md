# Bug 87: a refused `promote` moved the source later

- **Found by** an independent model that tested takeover.
- **Symptom.** A hung node of the source resumed and served the request of a command that had failed.
- **Cause.** Drain requests had no expiry.
- **Fix.** The source starts and commits a drain only while the requests return a token that it issued within 5 s. Before the command fails, it waits out the leases of all nodes that have not refused it. Waiting 5 s after every refusal was simpler, but slowed the common case.
- **Test.** `LateRequestTest.resumedNodeDoesNotHandOverForARefusedPromotion`
- **Cost.** One more round trip between the sites. A refusal can take 5 s longer.
