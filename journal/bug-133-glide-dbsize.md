# Bug 133: GLIDE's `dbsize` is too low after a restart (open)

- **Found by** an independent model that tested client libraries.
- **Symptom.** It returned 673 of 1,000 for 1 to 2.5 s.
- **Cause.** By reading, a node counts the partitions that it leads, and GLIDE does not ask the returned node until it refreshes its topology. No fix was tried.
- **Test.** `known-issues/clients/glide_dbsize_omits_restarted_node.py`, an expected failure.
