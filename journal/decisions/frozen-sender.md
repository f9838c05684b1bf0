# A sink as the sender of a fullsync

**Problem.** A promotion copies each slot group from the site that is furthest ahead. Fullsync assumed a source: one position for the
whole partition, a queue, a change index, a retained snapshot and a root comparison at the end. A sink has none of these, and with a gap its groups have several positions.

## Options

None but the last was built, so there are no measurements of the others.

| Option | Verdict |
|---|---|
| A second protocol that sends the keys after a position | It cannot find deletes whose tombstones are purged, nor the candidate's diverged keys. It would need hashes and sketches, which is fullsync again. |
| Transfer the donor's files | The cost grows with the data, not with the lag, and the candidate's lost writes would not be listed. |
| Give fullsync a position per group | Ranges, listings and chunks span groups, so every class would change. A donor has few distinct positions. |
| The source's handshake, with a donor as the source | `Start` moves the receiver's position and history, which must not happen before the fork. |
| **One session per donor and position, behind an interface** | Chosen. |

`Fullsync` used its stream for five things, which are now `RepairStream`. `FrozenStream` is always at the requested position, so each
insertion runs at once. Fullsync itself has two conditions for it: no root comparison, and no change index.

## Decisions

- **The candidate opens the session**, and its request is the whole handshake. The donor stores nothing, so any of its leaders can serve the repetition.
  Even a deposed one can: a position in a branch names one state for ever.
- **A donor does not answer an unknown session.** A sink answers a stray source message with `Reset`, so a reply to stray sink messages could loop.
  The candidate notices four missing heartbeats instead, and asks again.
- **No timeout.** The first version failed the catch-up after 15 s of silence. The promotion already repeats its choice with fresh answers, so that was a second mechanism for one job.
- **Unfinished groups are rolled back when the choice or the leader changes.** Their records would be valid hints, but whether a replaced key is a lost write
  was decided against the earlier donor. Held groups stay.
- **A hold names the branch, not only the version.** After a rollback, two donors can be at one version with different data. This was found by reading.
- **No message carries a tombstone horizon.** Hashes do not cover tombstones, so a repair may omit any, and the receiver's horizon becomes the repaired position.
- **A key without metadata is sent as a tombstone at the group's horizon**, not at the position. With the position, the receiver could not tell it from
  a delete after the fork, and listed each lost creation as superseded.

## A livelock

A learner that was promoted during its first fullsync held unverified records from after the donor's position. The rule that a repair never replaces
a newer record kept them, so the hashes never became equal. A simulation seed found it. A version after the donor's position now counts as outside its history (`LearnerCandidateTest`).

## Tests

`CandidateCatchUpTest` copies deletes without tombstones, copies from a donor with a gap, and injects a leader crash, a site restart or a cut at either end.
`ReplyMemoryTest` bounds a donor's heap for 64 partitions.

One run on real processes (three sites of one node, 4 partitions, 200,000 keys of about 80 bytes, round trips of 80 ms, a busy host):
`promote` took 3.8 s with a catch-up of 50,000 changed and 10,000 deleted keys. Neither the donor nor the former source needed a repair afterwards.

## Open

A donor scans the metadata of the leaves that changed, so the time of a catch-up still grows with the key count. The index of recent changes is part of store format 3.
