# Alert rules for Headwater. Scrape /metrics of every node in a job named "headwater".
# Every node exports the figures of its whole site, so the rules aggregate them with max or min.
# docs/operating/monitoring.md explains the thresholds.
groups:
  - name: headwater-replication
    rules:
      - alert: HeadwaterSinkLagging
        expr: max by (sink) (headwater_sink_lag_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.sink }} is {{ $value | humanizeDuration }} behind; a promotion could lose these writes."
          runbook: docs/operating/replication.md#a-sink-lags
      - alert: HeadwaterSinkDisconnected
        expr: max by (sink) (headwater_sink_state{state="disconnected"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.sink }} is not connected to its source."
          runbook: docs/operating/replication.md#link-outage
      - alert: HeadwaterPathDown
        expr: max by (site, remote_site) (headwater_link_connected - headwater_link_direct_connected) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} reaches {{ $labels.remote_site }} only through another site."
          runbook: docs/operating/replication.md#broken-path
      - alert: HeadwaterSinkPaused
        expr: max by (sink) (headwater_sink_state{state="paused"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Replication to {{ $labels.sink }} has been paused for an hour."
      - alert: HeadwaterFullsyncStalled
        expr: >-
          max by (sink) (headwater_sink_state{state="fullsync"}) == 1
          and max by (sink) (delta(headwater_sink_fullsync_progress_ratio[10m])) <= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The fullsync of {{ $labels.sink }} makes no progress; live traffic may exceed the link."
          runbook: docs/operating/replication.md#a-sink-lags
      - alert: HeadwaterQueueOverflowed
        expr: max by (sink) (delta(headwater_sink_queue_overflows[15m])) > 0
        labels: {severity: info}
        annotations:
          summary: "The queue dropped the backlog of {{ $labels.sink }}, which will catch up by fullsync."
      - alert: HeadwaterMultipleSources
        expr: sum(max by (site) (headwater_accepting_writes)) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sites accept writes. Stop the writers at each until only one is the source; the writes of the site that loses become lost writes."
          runbook: docs/operating/failover.md#two-sources-meet
      - alert: HeadwaterNoWritableSource
        expr: sum(max by (site) (headwater_accepting_writes)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No site accepts writes in all its partitions."
          runbook: docs/operating/failover.md#failover
      - alert: HeadwaterUnresolvedWrites
        expr: max by (site) (headwater_lost_writes + headwater_conflicts) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} knows of {{ $value }} keys in lost writes or conflicts. Apply or discard them."
          runbook: docs/operating/lost-writes.md
  - name: headwater-sites
    rules:
      - alert: HeadwaterPartitionsUnavailable
        expr: min by (site) (headwater_unavailable_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions of {{ $labels.site }} have no leader that answers."
      - alert: HeadwaterPartitionsLoading
        expr: min by (site) (headwater_loading_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions of {{ $labels.site }} lack their data and answer no client."
      - alert: HeadwaterNodesUnreachable
        expr: min by (site) (headwater_unreachable_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.site }} do not answer their peers."
          runbook: docs/operating/nodes.md#lost-disk
      - alert: HeadwaterNoFailureTolerance
        expr: max by (site) (headwater_failure_tolerance) == 0 and max by (site) (headwater_max_failure_tolerance) > 0
        for: 5s
        labels: {severity: warning}
        annotations:
          summary: "Some partitions of {{ $labels.site }} stop if one more replica fails."
          runbook: docs/operating/nodes.md#lost-zone
      - alert: HeadwaterNodeDegraded
        expr: headwater_node_leader_weight < 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is much slower than its peers; `status` names the resource."
          runbook: docs/operating/nodes.md#slow-node
      - alert: HeadwaterScrapeFailing
        expr: up{job="headwater"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: HeadwaterDiskFull
        expr: headwater_node_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full."
      - alert: HeadwaterWriteFailure
        expr: headwater_node_write_failure == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot apply writes; `status` names the cause."
      - alert: HeadwaterWriteStalls
        expr: rate(headwater_node_write_stall_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.node }} wait for flushes or compactions."
      - alert: HeadwaterCompactionDebt
        expr: headwater_node_compaction_pressure >= 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Compactions on {{ $labels.node }} do not keep up with its writes."
      - alert: HeadwaterReplicasRecovering
        expr: headwater_node_recovering_replicas > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.node }} count toward no quorum."
          runbook: docs/operating/nodes.md#lost-disk
      - alert: HeadwaterReadLatencyHigh
        expr: headwater_client_read_p99_seconds > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The read p99 of {{ $labels.node }} is {{ $value | humanizeDuration }}."
