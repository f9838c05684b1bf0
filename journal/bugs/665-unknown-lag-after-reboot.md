# Bug 665: after a power loss of the source, `lag_seconds` is 57 years (open)

- **Found by** an independent model that cut the power of a source under load.
- **Cause.** After a reboot of all its machines, a site discards its stored times. `complete_through` is then the start of 1970, and `lag_seconds` its age, until the sink has confirmed a mark from after the reboot.
  The command line and the dashboard print "unknown"; the JSON and the metric have the number.
- **Why no smaller number is safe.** Take two runs in which the source loses power with an unreplicated write. In the first it returns after 3 s. In the second it returns after a year, with its clock set back by that year.
  Its disks and clocks are equal in both, so until a sink answers it must report the same lag, and promise 5 forbids one below a year. The same holds for any other duration.

| Option | Verdict, by reading the code |
|---|---|
| Trust the wall clock across a reboot | Understates the lag in the second run. |
| Omit `lag_seconds` and the metric | Breaks programs that read the field, and silences an alert on the lag while the sinks may be far behind. |
| Take the sink's own lag at its first answer | Possible, and not built. It needs a new field in the session, and only shortens the state during a catch-up. |

- **Test.** `RebootedSourceLagTest` is the expected failure, and checks that the lag is known again once the sinks have answered.
