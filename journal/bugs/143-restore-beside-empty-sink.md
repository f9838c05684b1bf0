# Bug 143: `restore --as source` failed beside an empty sink

- **Found by** an independent model that tested the fixes of takeover and restore.
- **Symptom.** The command exited with 1, and the site accepted writes 2 s later. With the other sink paused, it never did.
- **Cause.** The abstention of an empty site counted as a refused adoption.
- **Fix.** The barrier does not wait for a site that abstains, since it has no record.
- **Test.** `RestoredSourceTest.waitsForNoEmptySinkOnceTheOtherIsPaused`
- **Cost.** None.
