# Bug 1: a final loss window omitted the writes of a wiped rival

- **Found by** the simulation (seed 20690), whose checker then exempted it; an independent model reproduced it on processes.
- **Symptom.** B and C were promoted concurrently. B acknowledged a write, lost its disks and was refilled by A. The final window of C started 4 s after the write.
- **Cause.** A `Hello` with a known history counted as proof that its site had never been promoted.
- **Fix.** `Hello` states whether the partition has kept its state since all sites last followed one source. If not, the window keeps its wide start. A site identifier would not do: C can learn the new one before its own promotion. The exemption is deleted.
- **Test.** `LossWindowTest.windowCoversARivalThatWasWipedAndRefilled`
- **Cost.** A site that is empty, or was refilled while another one was unreachable, widens the next window, and makes `lossless` false after a switchover.
