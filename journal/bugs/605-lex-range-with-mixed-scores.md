# Bug 605: lexicographic ranges ignored members with higher scores

- **Found by** an independent model that replayed public bug reports.
- **Symptom.** With members that ascend with their scores, `ZREMRANGEBYLEX` of the last 2 of 9,000 members removed 8,999.
- **Cause.** The search key joined the bound with the lowest score, so every member of a higher score was above it.
- **Fix.** A binary search over the indexes compares members only. If the first and last scores are equal, the single descent of the page tree remains.
- **Test.** `ValkeyDifferentialTest` has packed and paged sets with rising scores; all eight seeded runs failed before the fix.
  If members do not ascend with their scores, Valkey's own answer depends on its random skip list, so there is nothing to compare.
- **Cost.** A range over mixed scores reads about log2(leaves) pages per bound.
