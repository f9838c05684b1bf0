# Misleading diagnoses of a lag

A model's stress test reported both. They were reproduced only in `LagForecasterTest`, not on real processes.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| `required_link_mbps` rose from 6.5 to 11.4 under constant load, after an overflow | Fullsync withholds the small deltas of keys that await repair, so the streamed writes are mostly new records | In a gap, the cost of a write is at most the last one measured without a gap | If writes become more expensive during a fullsync, the figure is too low until that ends |
| `lag_cause` was `source_slow` or `sink_slow` just after a short cut | Any replay that does not fill the link has its bottleneck at one of the sites | The cause is `catching_up` for 15 s after an outage, and while the lag falls | A slow machine is named up to 15 s later |
