# Bug 4: adoption splits a transaction

- **Found by** an independent model, on real processes; the manual had described it as an exception.
- **Symptom.** Site A moves an item to one buyer, and only site C receives that. Site B is promoted while C is unreachable, and
  moves the item to another buyer. After the adoption both have it, and the conflict is listed.
- **Cause.** The two transactions are concurrent, and no serial order gives both their replies.
- **Not fixed.** B cannot tell this run from one in which C is lost, so it must accept its write. The sites can then converge in three ways.
  Dropping B's transaction loses an acknowledged write of the current source. Dropping C's takes its readers back. Keeping the
  newer state of each key is this bug. Reachable sinks are awaited (bug 39), and writes that change no value are repeated (bugs 40 and 64).
- **Test.** `AdoptionLimitTest.concurrentTransactionsDuplicateNoItem` is the expected failure.
