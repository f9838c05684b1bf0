# Bugs 196 to 198: open faults beside recent fixes

Independent models found these on real processes, when they tested the fixes of bugs 8, 178 and 186. Causes come from reading the code.
No fix was tried, and none has a test.

| Bug | Symptom | Cause |
|---|---|---|
| 196 | A source node is stopped by SIGSTOP, and its paused sink is promoted. After SIGCONT it acknowledges writes. | `SinkTracker.hasAnswered` counts a probe reply from before the stop. |
| 197 | A source's disks are copied while its sink is paused. After a switchover and back, it restarts on the copy, serves an old value and overwrites a newer one without a conflict. | The probe's `Announce` raises the epoch, and the adoption does not wait for paused sinks. |
| 198 | Behind a timed-out write, `WAIT 1 100` and `BLPOP key 0.1` wait for the whole storage stall. | `startBarrier` holds them since the fix of bug 186. |
