# Bug 115: a script times out on similar strings (open)

- **Found by** an independent model that tested commands.
- **Symptom.** A script that handles many documents of 250 bytes exceeds its time limit.
- **Cause.** The prebuilt Lua 5.1.5 interns every string, and hashes only a sample of its bytes.
- **Fix.** Not attempted; it needs a native build of Lua.
- **Test.** `known-issues/commands/script_times_out_on_similar_strings.py`, an expected failure.
