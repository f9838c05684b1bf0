# Fullsync: hashes decide, everything else is a hint

## Problem

Fullsync runs beside the stream, across leader changes, overflows and epochs. The first draft
closed a gap when the source said that it had sent a range. That has a race: a delta fails at the
sink and opens a gap in a leaf, while the source's "range done" for the older gap is in flight.
Each further way to find keys (versions, signatures, fingerprints) added cases like it.

## Decision

A gap closes only when the range's hash is equal at one stream position. The source's picture of
the sink (`GapTracker`) may then be wrong in any way, and the cost is bytes.

## Options considered

**Finding keys.** Descending the tree first costs up to 16 KB per partition and, after a long
cut, says only that every leaf differs. A maximum version per leaf lets the source skip unchanged
leaves with no exchange at all, so the version scan comes first and the descent is the fallback.

**Fallback.** Fingerprint lists cost 8 bytes for every key of a differing range, which grows with
the data. An invertible Bloom table costs 12 bytes per cell at about 2 cells per difference,
whatever the range holds. It is sized from the previous range and tripled when it fails to decode.

**Skipping the question.** With a retained snapshot the source could send deltas without asking
what the sink holds. But after a leader change in mid-repair it no longer knows which keys the
stream delivered, and would resend every new record whole. The question costs nothing forward,
because the keys travel in it and the repairs refer to them by index. So there is one path: always ask.

**Which snapshot.** The first idea was a snapshot from before the sink's position. It cannot tell
whether a key changed between the two. A snapshot from just after can: if its version of the key
is at or below the sink's position, the sink holds exactly that.

**Overflow during a session.** Restarting the session would have saved a message type, but with a
small queue each restart loses the questions in flight and no repair ever completes. `Skip` keeps
the session.

**Fencing.** Ordered tokens are not needed for safety. A deposed source leader sends only
committed changes, from the position that the sink's leader has just made durable, and cannot
confirm its leadership for a lag mark. A random session identifier, a nonce and packet offsets
exclude delayed messages.

**Naming the base.** A 32-bit checksum of the result alone is too weak during a repair: 10^8
deltas without their base would let one through with a probability of 2%. So with a gap each delta
names its base version and has its own checksum. Without a gap, one checksum covers a packet.
