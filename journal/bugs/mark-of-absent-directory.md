# A starting node deleted the high-water mark of a briefly absent directory

- **Found by** an independent model that read the code; a unit test reproduced it, and no run of real processes was made.
- **Symptom.** While one node's directory was being restored from an older copy, another node of the host started. The restored log then counted as unproven instead of replaced, so a majority of such logs could elect a leader without an override.
- **Cause.** Opening a mark deleted every mark whose directory was absent.
- **Fix.** The 1,024 newest such marks stay.
- **Test.** `MappedHighWaterMarkTest.keepsTheMarkOfADirectoryThatIsBrieflyAbsent`
- **Cost.** Up to 4 MiB in `/dev/shm` until a reboot.
