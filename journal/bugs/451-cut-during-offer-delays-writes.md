# Bug 451: a sink that is cut during its offer delays writes beyond 7 s

- **Found by** `AvailableSource`, seeds 200000611 and 300000459 at 8b5ba36.
- **Symptom.** A promoted partition accepts no write for more than the [7 s that the checker permits](../decisions/availability-after-promotion.md): 9.3 s in the second seed. Nothing is lost, and `sink pause` ends the wait.
- **Cause.** The timeout of 6 s restarts at each page of the offer, and runs only once the session has missed two heartbeats. In the second seed it took 7.95 s from the last page.
  By the code, the rest is the tenfold timeout of a link that looks backlogged; that was not traced.
- **Not tried.** A shorter wait gives up on a sink that has newer records, which risks split transactions ([bug 39](039-promotion-expires-keys.md)). The checker is unchanged.
- **Test.** `AdoptionBarrierTest.acceptsWritesSevenSecondsAfterItsEpochAlthoughASinkIsCutDuringItsOffer`, an expected failure: 9.46 s.
- **Closed** in 0.4.0, where [copy, then fork](../decisions/copy-then-fork.md) replaced adoption.
