# Bug 632: the pages of replaced collections accumulated, and stopped expiry

- **Found by** two independent models, which tested overload and collections.
- **Symptom.** Repeated `COPY ... REPLACE` of a sorted set of 1 or 2 MB stored 440 to 820 MB after a minute, and a sink served keys 40 s after their expiry.
- **Cause.** One batch of 128 pages per node waited behind all client writes, each of which released more. Garbage rows have the expiry time 0, so they filled every batch of expired keys too.
- **Fix.** `PageReclaimer` deletes pages apart from expiry, with a permit of its own, and its batches enter the write queue first. While there is garbage, a write that creates pages is followed by as many deletes.
  So the number of pages cannot grow, and the writer pays for it with its own throughput.

| Option | Verdict, by reasoning |
|---|---|
| Larger batches, by an allowance | Each still waits behind all writers, so enough clients outpace any size. |
| Refuse or hold writes above a bound on garbage | Needs a count of unlisted pages, and delays writes that create none. |
| Delete a replaced collection in the write that replaces it | `DEL` of a large collection would no longer take constant time. |

- **Test.** `DeletionBacklogTest` failed with peaks of 24,000 to 97,000 pages, against a bound of about 7,000, and deleted an expired key only after 90% of the pages.
- **Result.** The two scripts stored 5 to 8 MB, and the one that copies 1 MB still made 634 copies in a minute. These are single runs at a load average of 100 on 32 cores.
  In the other, the sink's lag still rose to 21 s: seven copies of 2 MB per second exceeded what it applied on that host.
- **Cost.** Writes of other slots wait for those deletes, which are as many as the pages of the preceding write.
