# Bug 115: a script timed out on similar strings

- **Found by** an independent model that tested commands.
- **Symptom.** A script that handled 40,000 documents of 250 bytes exceeded its time limit.
- **Cause.** The prebuilt Lua 5.1.5 interns every string, and hashes at most 32 of its bytes.
- **Fix.** `StringHashPatch` changes the shift that gives the hash's step from 5 to 11, while the library is extracted from its jar.
  It checks the original instruction, so another version of the library fails to load until the offsets are updated:
  `llvm-objdump -d` shows one 64-bit shift right by 5. The patch for AArch64 was checked only by disassembly.
- **Rejected.** Interning in Java would miss the strings that a script builds. Lua 5.2 and later intern no long strings, but are another language version.
  LuaJIT has the same API, but its compiled code runs no hooks, on which the time limit relies. A Lua built from changed source would need a C toolchain for four platforms. Neither was tried.
- **Test.** `ScriptTest.internsManyLongStringsThatDifferInFewBytes`
- **Cost.** Creating a string hashes up to 2 KiB of it, at about 2 ns per byte.
- **Failed attempt (bug 180).** With a hash of every byte, a script that built 300 KB with `..` exceeded the time limit (`appendsToALongStringRepeatedly`).
- **Open.** Strings of 2 KiB or more that differ only in skipped bytes still collide. `internsManySimilarStringsAboveTwoKibibytes` is an expected failure.
