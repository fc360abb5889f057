# Example Prometheus alert rules. They assume that the job `hivegraph` scrapes every node.
groups:
  - name: hivegraph
    rules:
      - alert: HivegraphNodeDown
        expr: up{job="hivegraph"} == 0 or hivegraph_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve"}
      - alert: HivegraphRequestsFailing
        expr: sum(rate(hivegraph_errors_total{prefix=~"UNAVAILABLE|INDETERMINATE"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Requests fail; `hivegraph status` shows unavailable shards"}
      - alert: HivegraphShardsDegraded
        expr: sum(hivegraph_degraded_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards lack a replica and have not been repaired"}
      - alert: HivegraphReplicaDamaged
        expr: increase(hivegraph_damage_detections_total[1h]) > 0 or hivegraph_damaged_replicas > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged data; check its disk"}
      - alert: HivegraphRepairDue
        expr: sum(hivegraph_unrepaired_shards) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards can lack writes; run `hivegraph verify --repair`"}
      - alert: HivegraphHistorySuperseded
        expr: hivegraph_superseded_histories > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has writes in superseded/ that the cluster may lack"}
      - alert: HivegraphCapacityLow
        expr: avg_over_time(hivegraph_remaining_capacity_percent[5m]) < 30
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is close to saturation"}
      - alert: HivegraphOverloaded
        expr: rate(hivegraph_errors_total{prefix="OVERLOADED"}[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses requests"}
      - alert: HivegraphStorageBehind
        expr: avg_over_time(hivegraph_engine_overloaded[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Writes wait for the checkpoints or rewrites of {{ $labels.instance }}; check its disk"}
      - alert: HivegraphRewritesPaused
        expr: avg_over_time(hivegraph_engine_waiting_for_space[2m]) > 0.5
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} lacks the disk space for rewrites, so its writes will stall"}
      - alert: HivegraphLatencyHigh
        expr: >
          histogram_quantile(0.99, sum by (command, le) (rate(
          hivegraph_command_duration_seconds_bucket{command=~"EDGE.(PAGE|ADD|REMOVE)"}[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of {{ $labels.command }} exceeds 20 ms; see `hivegraph status --top`"}
      - alert: HivegraphMemoryOverLimit
        expr: process_resident_memory_bytes > hivegraph_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} exceeds --memory-mib"}
      - alert: HivegraphDiskSpaceLow
        expr: hivegraph_free_disk_bytes < 0.5 * hivegraph_used_disk_bytes + 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} needs half of its data size free"}
      - alert: HivegraphDiskFull
        expr: hivegraph_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses new data with FULL"}
      - alert: HivegraphNodeSlow
        expr: hivegraph_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is too slow to lead shards"}
      - alert: HivegraphCertificateExpiring
        expr: (hivegraph_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 14 days"}
      - alert: HivegraphReloadFailed
        expr: increase(hivegraph_reload_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} kept its previous certificates or users"}
