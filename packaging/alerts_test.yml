# promtool test rules packaging/alerts_test.yml
# Each fault begins after 30 minutes: its alert must not have fired before then, and must fire by 60 minutes.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'rangefs_cluster_unavailable_partitions{job="rangefs"}', values: '0x29 2x60'}
      - {series: 'up{job="rangefs"}', values: '1x90'}
      - {series: 'rangefs_manager_leader{job="rangefs"}', values: '1x29 stale'}
      - {series: 'rangefs_cluster_down_servers{job="rangefs"}', values: '0x29 1x60'}
      - {series: 'rangefs_cluster_server_slow{job="rangefs", server="a"}', values: '0x9 1 0x18 1x60'}
      - {series: 'rangefs_cluster_down_managers{job="rangefs"}', values: '0x29 1x60'}
      - {series: 'rangefs_cluster_under_replicated_partitions{job="rangefs"}', values: '0x9 5x9 0x9 5x60'}
      - {series: 'rangefs_ready{job="rangefs"}', values: '0 0 1x27 0x60'}
      - {series: 'rangefs_requests_total{job="rangefs", status="ok"}', values: '0+1000x90'}
      - {series: 'rangefs_requests_total{job="rangefs", status="overloaded"}', values: '0+1x29 100+100x60'}
      - {series: 'rangefs_request_duration_seconds_bucket{job="rangefs", operation="create", le="0.065536"}', values: '0+100x29 2950+50x60'}
      - {series: 'rangefs_request_duration_seconds_bucket{job="rangefs", operation="create", le="0.262144"}', values: '0+100x90'}
      - {series: 'rangefs_request_duration_seconds_bucket{job="rangefs", operation="create", le="+Inf"}', values: '0+100x90'}
      - {series: 'rangefs_wal_stall_seconds{job="rangefs"}', values: '0x29 60+60x60'}
      - {series: 'rangefs_disk_size_bytes{job="rangefs"}', values: '100x90'}
      - {series: 'rangefs_disk_available_bytes{job="rangefs"}', values: '50x29 10x60'}
      - {series: 'rangefs_memory_state{job="rangefs", instance="a"}', values: '0x9 1x4 0x14 1x60'}
      - {series: 'rangefs_memory_state{job="rangefs", instance="b"}', values: '0x29 2x60'}
      - {series: 'rangefs_failed_replicas{job="rangefs"}', values: '0x9 1 0x18 1x60'}
      - {series: 'rangefs_replicas{job="rangefs"}', values: '100x90'}
      - {series: 'rangefs_quota_used_ratio{job="rangefs", file_system_id="1", directory="2", resource="bytes"}', values: '0.5x29 0.95x60'}
      - {series: 'rangefs_elections_total{job="rangefs"}', values: '0x9 100x19 150+50x60'}
      - {series: 'rangefs_certificate_expiry_timestamp_seconds{job="rangefs"}', values: '2594000x90'}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 29m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="RangefsPartitionsUnavailable"}', value: 1}
          - {labels: '{alertname="RangefsNoManagerLeader"}', value: 1}
          - {labels: '{alertname="RangefsServersDown"}', value: 1}
          - {labels: '{alertname="RangefsServerSlow"}', value: 1}
          - {labels: '{alertname="RangefsManagersDown"}', value: 1}
          - {labels: '{alertname="RangefsUnderReplicated"}', value: 1}
          - {labels: '{alertname="RangefsNodeNotReady"}', value: 1}
          - {labels: '{alertname="RangefsRequestsRefused"}', value: 1}
          - {labels: '{alertname="RangefsSlowRequests"}', value: 1}
          - {labels: '{alertname="RangefsSlowDisk"}', value: 1}
          - {labels: '{alertname="RangefsDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="RangefsMemoryHigh"}', value: 1}
          - {labels: '{alertname="RangefsMemoryExhausted"}', value: 1}
          - {labels: '{alertname="RangefsQuotaAlmostReached"}', value: 1}
          - {labels: '{alertname="RangefsReplicasFailed"}', value: 1}
          - {labels: '{alertname="RangefsFrequentElections"}', value: 1}
          - {labels: '{alertname="RangefsCertificateExpiring"}', value: 1}
