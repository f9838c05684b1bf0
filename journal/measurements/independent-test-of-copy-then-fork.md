# Independent test of copy-then-fork

A model that wrote none of the code spent 54 minutes on real processes, from d93f3241 to 50be054d. Each find repeated with its trigger and passed without it.
None came from random faults; all came from scenarios aimed at a promise.

| Find | State |
|---|---|
| An unforced promotion lost a write that `WAIT` had confirmed at a sink that was added again while the other sink was cut off. | Fixed. That sink still serves reads before it is a member, and a promotion can lack those values. |
| A switchover's target acknowledged a write and was lost. `promote` at the former source reported no loss. | Fixed |
| A repair did not end beside 370 `ZINCRBY`/s on one sorted set of 10,000 members, because each change encoded its undo row again. | Fixed; one passing run |
| `key` and `key_count` showed unpublished repairs. | Fixed |
| `sink reset --yes` succeeded and kept the quarantine. | Fixed |
| The status of a seeded site advised a command that is refused. | The message is changed; not checked again |

## Leads without a verdict

- `SketchExchange.addParts` is quadratic in the leaves; the file has hardly changed since 0.3.0. With 256 sparse partitions, a rejoin delayed the new source's
  writes by 0.6 and 2.3 s with default options, and by 15 s with `-XX:TieredStopAtLevel=1`.
- If a promoted site is emptied, no site has `waiting`. It names `initial_source` as its source, and the others say "nothing arrives".
- "Unless another site was promoted too, it starts at ..." is printed beside a known earlier window, and names a later start.
- `promote` at a removed site says that the others "do not answer", although they refuse it.
- `RANDOMKEY` took 4 to 11 s while 60,000 of 60,001 keys were quarantined (busy machine, C1 only).

## What held

- 42 rounds of random failovers, forced and rival promotions, restores and switchovers under kills, pauses and cuts, with 2.7 million values.
  A further, first run flagged keys for which a lost delete can lie between two reads. Its rule was relaxed for deleted keys in forced rounds, and nobody has reviewed that.
- A recorded history of 510 s on nine nodes with forwarding: no violation of the 33 rules that had data.
- 24 million pipelined reads during publications; none decreased.
- Scans, counts and expiry times during a repair and after its rollback; about 30 commands on quarantined keys; lost values of 16 MiB and a lost `FLUSHALL`;
  a killed or emptied candidate, donor or target; a promotion of 256 partitions during two fullsyncs.

Not tested: TLS, four or more sites, clock steps, full disks, `node add` during a takeover, hundreds of epochs, and the runbooks' commands word for word.
