# Bug 62: redis-py's pipelines repeated writes with the manual's setting

- **Found by** an independent model that tested clients.
- **Symptom.** With `retry=Retry(NoBackoff(), 0)`, the first node kill left elements twice in lists.
- **Cause.** The manual was measured with single commands. `PipelineStrategy` of redis-py 7.4 sends a command again after a connection error or a timeout, whatever `retry` says.
- **Fix.** The manual says that no setting covers a plain pipeline, and recommends `pipeline(transaction=True)`. With that and the same `retry`, six kills under 24 writers repeated none of 218,584 elements. Timeouts were not measured.
- **Not changed.** A plain pipeline still repeats. Its second transmission has the same bytes as an application that sends the same commands
  on a new connection, so a node that dropped it would lose that application's writes.
- **Test.** `check_documented_retry_setting` in `idioms_check.py`, which `ClientIdiomsTest` runs. After a lost reply, the transaction has run once and the plain pipeline twice, as the manual says.
- **Cost.** A transaction needs keys of one slot.
