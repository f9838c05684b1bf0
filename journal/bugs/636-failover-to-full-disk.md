# Bug 636: automatic failover chose a sink with a full disk

- **Found by** an independent model that tested the reports.
- **Symptom.** The new source answered `ERR disk full` and kept its lease, although the other sink was healthy. `switchover` accepted such a target too.
- **Cause.** Sinks were ranked by lag and name alone.
- **Fix.** A site of which some partition has no majority that can write ranks last, and refuses a switchover. It still takes over if no other site does, because deletes then free its space. `promote` leaves the choice to the operator.
- **Test.** `AutomaticFailoverTest.sinkWithAFullDiskIsTheLastChoice` failed before.
- **Cost.** The target refuses after the drain, so writes pause for about two round trips.
