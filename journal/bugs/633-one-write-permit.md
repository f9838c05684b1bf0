# Bug 633: one long write delayed costly writes of all other slots

- **Found by** two independent models that tested overload and large collections.
- **Symptom.** During a `SINTERSTORE` of 30 s, a `COPY` in another partition waited for it, and so did a small `SET` behind that `COPY`.
- **Cause.** A node ran one write per cost class, and the classes did not tell 0.3 s of work from 30 s.
- **Fix.** Four writes with any amount of work and up to 4 MiB each run at a time, also within one partition. One that needs more memory first tries a new class, with 24 MiB and about a second of work.
  Only commands that exceed that too take turns, since the smallest heap holds one of them.
- **Numbers.** One run of each script: the `COPY` took 0.3 s beside a `SINTERSTORE` of 33 s, and the `SET` of the other script 0.6 s instead of 7.0 to 9.4 s.
- **Test.** `LargeOperationTest.shortCostlyWriteDoesNotWaitForASlowWriteOfAnotherSlot`.
- **Cost.** Five more threads in the read pool, and up to 60 MiB of heap. The largest commands repeat up to a second more of work.
