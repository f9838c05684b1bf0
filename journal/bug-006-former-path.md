# Bug 6: a rollback at a node's former path lost acknowledged writes

- **Found by** reasoning in [disk-rollback.md](disk-rollback.md); an independent model that tested one site reproduced it.
- **Symptom.** A node ran from a copy of its directory and then from the outdated original. It voted, and 20 of 20 writes were lost.
- **Cause.** The high-water mark is named by the log's path, so a run at another path left the first mark valid.
- **Fix.** A mark records the node's name and peer address, and opening one deletes that node's other marks.
  An identifier in the directory would miss a run from an empty directory; the name alone would confuse deployments on one host.
- **Not fixed.** By reasoning, a run with both another path and another peer address still leaves the first mark valid.
- **Test.** `MappedHighWaterMarkTest.runAtAnotherPathInvalidatesOnlyTheSameNodesMark`
- **Cost.** A node that returns to a former path recovers as after a reboot.
