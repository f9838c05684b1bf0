# Bug 870: a short cut reordered a pipeline, and every command returned OK

- **Found by** an independent model that tested clients.
- **Symptom.** At a forwarding sink, redis-py pipelined 130 versions of one key during a cut of 2 s. All returned `OK`, and every site kept version 81. A pipeline of `SET` and `GET` returned the old value.
- **Cause.** Each command had its own timeout. The first ones got `TRYAGAIN`, and the rest ran after the heal. Libraries repeat a `TRYAGAIN` command once the pipeline has ended.
  A write that a later one had overtaken inside the node got `TRYAGAIN` too.
- **Fix.** Such a refusal of a write passes to the slot's later writes, and to reads of any refused key: those that wait, and those in the connection's unparsed input. An overtaken write gets `ERR`, which no library repeats.
- **Test.** `PipeliningTest.refusesWhatDependsOnARefusedWrite` and `refusesTheUnparsedRestOfAPipelineWithARefusedWrite`. `LimitsTest` had a read of a refused key in the same pipeline; it now reads that key afterwards, and another one in the pipeline.
- **What failed.** The first fix ended a refusal once the node's buffer was empty, or after 2 s. A second model broke both: with commands that end where a socket read ends, and with 40 MB on a slow link.
  It now lasts until the client pauses for 15 ms between two commands (`keepsARefusalWhileItsPipelineArrivesSlowly`).
  A third found that the parser's refusal of a large request for lack of memory was not passed on. It is now, for the slots of its first three arguments (`LimitsTest`).
  It also found the mirror case: a refused `GET` was repeated after the `DEL` behind it. A read's refusal now passes to the writes of its keys (`refusesAWriteOfTheKeyOfARefusedRead`).
- **Cost.** Only after a refusal: a later write on that connection and slot is refused at once instead of waiting its own 2 s. On a connection that never pauses, that goes on for 2 s.
- **What remains.** The protocol does not mark the end of a pipeline. If its sender pauses between two commands until the node has refused and parsed all earlier ones, the rest looks like the client's repetition, and runs (`keepsARefusalWhileItsPipelinePauses`, an expected failure).
  So does the rest of a pipeline that still arrives 2 s after the refusal, once the node has caught up with it between two commands.
  A redirection is not passed on either, as in Valkey, nor is a blocking pop's lack of memory.
  Not tried: errors that no library repeats, for every refusal. That would close the rest, but applications would then see each short outage.
