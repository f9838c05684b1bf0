# Bug 115: a script timed out on similar strings

- **Found by** an independent model that tested commands.
- **Symptom.** A script that handled 40,000 documents of 250 bytes exceeded its time limit.
- **Cause.** The prebuilt Lua 5.1.5 interns every string, and hashes at most 32 of its bytes.
- **First fix.** `StringHashPatch` changed the shift that gives the hash's step from 5 to 11, while the library is extracted from its jar.
  It checks the original instruction, so another version of the library fails to load until the offsets are updated:
  `llvm-objdump -d` shows one 64-bit shift right by 5. The patch for AArch64 was checked only by disassembly.
- **Rejected.** Interning in Java would miss the strings that a script builds. Lua 5.2 and later intern no long strings, but are another language version.
  LuaJIT has the same API, but its compiled code runs no hooks, on which the time limit relies. A Lua built from changed source would need a C toolchain for four platforms. Neither was tried.
- **Test.** `ScriptTest.internsManyLongStringsThatDifferInFewBytes`
- **Cost.** Creating a string hashes up to 2 KiB of it, at about 2 ns per byte.
- **Failed attempt (bug 180).** With a hash of every byte, a script that built 300 KB with `..` exceeded the time limit (`appendsToALongStringRepeatedly`).
- **Second fix.** Strings of 2 KiB or more still collided. The patch now replaces the loop: CRC-32C, eight bytes per instruction, for all but the first 2 KiB.
  Using it for all bytes would change the order of `pairs` for ordinary keys. `llvm-mc` assembled the listings.
- **Test.** `internsManySimilarStringsAboveTwoKibibytes` was an expected failure. A C program compared the stored hash of 5,000 random strings, of lengths 0 to 4,999,
  with a reference: no mismatch on x86-64, nor on AArch64 under QEMU. No node has run on AArch64.

CPU seconds in the library alone, three alternating runs:

| Script | First fix | Second fix |
|---|---|---|
| 20,000 similar strings of 2 KiB | 25.3, 24.8, 24.1 | 0.13, 0.14, 0.12 |
| 200 KB from 10,000 `..` | 0.15, 0.17, 0.14 | 0.28, 0.32, 0.31 |

- **Limit.** The libraries for macOS are signed and stay unpatched. Building Lua from source would cover them, and remove the fixed offsets.
