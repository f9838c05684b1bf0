# Bug 253: a seeded sink listed another site's delete as its lost write

- **Found by** `LossWithinReportedWindow`, once the simulation restored sinks.
- **Symptom.** After a failover during the sink's first fullsync, both it and the former source listed the same lost delete.
- **Cause.** A sink lists a delete that it has shown if the key returns. A restored sink counts as seeded, although it shows nothing before that fullsync.
- **Fix.** It lists none until then.
- **Test.** `SeededSinkFailoverTest`
