# Bug 635: one sink node without links blocked every failover

- **Found by** an independent model that tested failover.
- **Symptom.** The source was lost, no site took over in 60 s, and both sinks refused `promote`.
- **Cause.** A sink's nodes compared only their links to the source. Without a source all looked equal, so partition 0, whose leader carries all calls between sites, returned to the node without links.
- **Fix.** A node without a link to the source also reports its other missing links. Reporting them always would keep partitions on a node that lacks the source, if its peers lack another sink.
- **Test.** `AutomaticFailoverTest.sinkTakesOverAlthoughThePreferredCoordinatorOfEachSinkHasNoLinks` failed before.
- **Cost.** None.
