# Bug 640: `/readyz` passed during a refill

- **Found by** an independent model that tested the rolling upgrade.
- **Symptom.** `/readyz` was 200 after 4 s, while the node still received its replicas. Stopping the next node then stopped the writes.
- **Cause.** The timeout of 5 s for leader balancing also ended the wait for the replicas, and readiness never checked them again.
- **Fix.** That timeout starts once all replicas are current. Afterwards, a node is not ready while one of its replicas counts toward no quorum.
- **Test.** `ReadinessTest`
- **Cost.** A load balancer avoids a node while one of its replicas is replaced.
