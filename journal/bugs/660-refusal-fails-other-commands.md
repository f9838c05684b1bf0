# Bug 660: one command's refusal failed others

- **Found by** an independent model that tested failover.
- **Symptom.** While the sink lagged, ordinary commands got `NOREPLICAS` if a synchronous write of their slot was in the same pipeline. A scan that met an unconfirmed synchronous key reported a moved partition.
- **Cause.** A batch with a repeatable refusal was repeated, and then failed, as a whole. That also failed reads beside a write at a source without a lease. `NodeScan` replaced every error with `TRYAGAIN`.
- **Fix.** After `REPLICAS_CATCHING_UP`, each task runs alone. After a refusal that concerns only writes, the batch's reads do. A scan reports `NOREPLICAS`, from a forwarded page too.
- **Rejected.** Leaving the unconfirmed key out of the page. It may have existed throughout the scan, which must then return it.
- **Test.** `PipeliningTest.repeatedRefusalFailsOnlyItsOwnCommand` and `NodeCommandsTest.scanReportsAnUnconfirmedSynchronousKey`
- **Cost.** Only after a refusal: the isolated tasks take one round each. Commands behind a held write on its slot still wait for it, to keep their order.
