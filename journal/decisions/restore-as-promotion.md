# A restore is a learner and a promotion

## Problem

In 0.3.0 a restored site took a new epoch first, and then merged each sink's newer keys into the backup. Every sink that was
paused, in a fullsync, seeded or a former source needed its own rule: the manual had a table of nine such cases, and bugs 216, 273, 305, 350,
363 and 424 were still open. [Copy-then-fork](copy-then-fork.md) removes the merge from promotions, so a restore had to lose it too.

## Decision

Loading makes each partition a learner at the backup's position, with the backup's history. `restore --as source` then runs the ordinary promotion.
The backup is one more exact state, and wins a slot group only if no answering site is ahead. No code in a partition knows the role of a restore.

| Question | Options | Choice |
|---|---|---|
| What may be backed up? | Store a position per slot group and the undo rows, so that a site in a fullsync gives a backup too. Or refuse it. | Refuse, as before. One position and the root hash then verify a restore, and manifests of all releases have the same fields. Another site can always give the backup, or the same one later. |
| Quarantined keys? | Refuse, carry the quarantine, or drop it. | Drop it. Their records equal the source's. The quarantine describes what one site's clients have read, and the admission of a learner covers that. |
| Who must answer? | A majority, as for `promote`, or all. | All. The site has lost its promises and its list of members, and with two sites there is no majority. |
| A missing site? | Wait as 0.3.0 did, or fail. | Fail after 10 s, and name the site and `--ignore-site`. The old wait ended with `sink pause`, but a paused site now answers, so a script that relied on it would wait forever. The repeated command loads nothing. |
| When is a restore finished? | A stored flag, or derived. | Derived: all partitions are loaded, and none is a learner. A restore that 0.3.0 left unfinished then continues with the same command. |

## Which sites are members

The candidate takes the newest membership among the voters. That is not enough without a majority: with members a and b, the source a can add c
with the majority of a and c, while b still believes that c is removed. So `RestoreQuorum` then also requires the sites of the candidate's configuration and marker directory.

The first version required every site whose address the candidate knew. Sinks pass on the addresses of removed sites too, so any site that had ever
been removed blocked each restore of two sites; three tests of loss windows showed that. Now only a site that the operator or the host names does.

## What changed for users

- If no state of a failover's epoch survives in a slot group, the former source is its most advanced site, and the writes that the failover had lost return.
  0.3.0 tried to take only the replicated ones, key by key, which caused bug 305. Keeping them out would need a state between two positions that no site holds.
- An ignored site is not merged when it returns. It lists and quarantines its newer keys, and the operator applies them.

## Migration

Five fixtures hold 0.3.0 in the middle of an operation. The generator of four is in the commit "Add fixtures of 0.3.0 that stopped in an adoption, a restore and a repair".
A large slot is written in consecutive log entries, too fast for a timed kill. Its fixture comes from a build of 0.3.0 whose `ExclusiveAdoption`
stops after the entry of the first page: site-b was cut off, site-a wrote one `MSET` of 9,000 keys and was killed, and site-b was promoted.
A first attempt with 1,200 keys of 3 KB fit one page of 8 MiB.

The design expected that a key with an equal record at both sites is not listed. It is listed, but not quarantined, and `apply` counts it as applied.

## Wrong guesses in the tests

The old scenarios stopped a fullsync of 200 large keys halfway. A range of up to 2,048 keys is now published at once, so those sinks were either
unrepaired or finished, and several ported tests could not reach the mixed state that they describe. They now use 7,000 keys, and wait for a partly repaired sink.
