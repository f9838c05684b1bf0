# Bug 241: a write of a value was taken for an `EXPIRE`

- **Found by** a model that traced simulation seed 300000070.
- **Symptom.** A former source was promoted again, and replaced its newer value by an older one.
- **Cause.** A row covered all versions from its first write to its last adoption. Across epochs, that range included the abandoned end of the first one.
- **Fix.** A row lists spans, each within one epoch.
- **Test.** `ReplayableRowTest`. If spans are merged into one range, all three tests fail, and `coversNoVersionOfAnAbandonedBranch` gets the stale base.
- **Cost.** One span for each epoch that touches the key. A row keeps eight.
