# Bug 503: a loading sink passed the health checks of Redis clients

- **Symptom.** A sink that refused every read answered `PONG`, `loading:0` and `cluster_state:ok`.
- **Fix.** All three follow `KeyValueService.isLoading`, which is one cause of a failing `/readyz`. A subscriber's `PING` still succeeds, because its messages flow.
- **Rejected.** Following `/readyz` in every case. It also fails during each election, and ioredis refuses to connect while the state is `fail`.
- **Test.** `NodeCommandsTest.failsHealthChecksOnlyWhileTheSiteIsLoading`
