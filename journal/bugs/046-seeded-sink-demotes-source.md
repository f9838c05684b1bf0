# Bug 46: seeding a sink demoted the live source

- **Found by** an independent model that tested backups.
- **Symptom.** A sink was seeded from the backup of a promotion that no site had followed. No site accepted writes afterwards.
- **Cause.** The sink stored the backup's epoch in its metadata, and announced it as followed.
- **Fix.** A seeded sink reports that epoch to nobody, and refuses a source with a lower one. `sink reset` overwrites it.
- **Test.** `SeededSinkTest.backupOfAnUnfollowedPromotionDoesNotDemoteTheSource`
- **Cost.** A seeded sink does not fence a former source.
