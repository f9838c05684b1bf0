# Bug 651: the fullsync of one large slot was quadratic

- **Found by** an independent model that tested overload.
- **Symptom.** Five million keys with one hash tag were repaired at 0.36 to 0.53 times the rate of 400,000.
- **Cause.** The index of recent changes is not in key order, so each page of 8,192 keys read the slot group's whole index.
- **Fix.** A page counts the entries that it reads, keeps and omits. If the later pages would read over eight entries per stored key, the listing scans the changed leaves instead.
- **Test.** `LargeSlotFullsyncTest`, which read its 200 index rows 13 times before. The script now has 45,700 keys/s for five million keys, and 36,100 for 400,000.
- **Cost.** A scanned key has no base tag, and sketches must find the deletes whose tombstones are purged.
  A few pages of changes in a far larger slot still read the index once per page, because that is cheaper than the scan.
