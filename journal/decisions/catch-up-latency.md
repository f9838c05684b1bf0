# Latency at the start of a catch-up

## Problem

No quick run was valid. All runs here are `--recovery overflow` on an idle 32-core virtual machine, one each.

## The machine's memory was the first cause

The first run had failed requests, and windows with a read p99 of 123 ms at all three sites, although the sinks were cut off and the echo
probe showed 3 ms. Wrong guesses: the generator's collector, and its threads' load, which is only 35%.

The machine was new, and its host maps guest memory at the first access: 3.7 CPU-seconds per GiB, against 0.24 later. A run takes 43 GiB.
The echo probe allocates nothing, so it does not notice. After one pass over the memory, only the first window after the heal was late.

## That window

The nine nodes go from 7 to over 20 cores. Threads then wait for a core half as long as they run. Three things took the most:

- **The JIT compiler**: 5 to 6 s per node, 60% of it for methods that had been compiled before. A few deeply inlined methods take 0.3 s each.
- **Repairs at full speed in code that is not compiled yet.** The throttle never acted, because its minimum of 20 MiB/s is above what fills the link.
- **A store cursor per key** to look for staged changes at the sinks: a full core per node. It is a point read now.

| Build | Cut, s | Worst read p99, ms | Write p99 in the catch-up, ms | Catch-up, s |
|---|---|---|---|---|
| Before | 120 | 17.4 | 29 | 17.1 |
| + the throttle's minimum starts at a quarter | 75 | 14.5 | 23 | 17.8 |
| + `MaxInlineLevel=7`, `InlineSmallCode=1200` | 75 | 9.6, and 12.0 in the next window | 19 | 17.1 |
| + the point read | 120 | **9.0** | 15 | 20.4 |

The inlining limits lower a source node's compiler time in the first 12 s from 7.7 to 4.4 s. In two concurrent pairs they changed the CPU of the cut by
less than 1%. Trap limits of 0, which they replace, saved more in the catch-up but cost 8% all the time.

The slow start costs a few seconds per catch-up, and only while requests are slow. Scheduler hints, such as short time slices or
`SCHED_IDLE`, were not tried again. Using less effort in the link's encoder was rejected on paper: whole records would take nearly twice the bytes.

## With exact deltas

Charging repairs [a third of their bytes](repair-reads.md) undid the slow start. One run of `cc3fd48e` caught up in 16.2 s, with a read p99
of 10.2 ms and a write p99 of 54 ms. A fullsync's first 10 s are now charged in full. In [six runs](../measurements/runs-0.2.0-to-0.4.0.md#latency-through-a-cut), write p99 was then 15 to 18 ms,
and read p99 in that window 8.0 to 10.3 ms: no margin. Release 0.1.0 had 8.8 ms in its one run, with about 40% more CPU time.
It has thread priorities and does not poll; which of the two matters was not measured.
