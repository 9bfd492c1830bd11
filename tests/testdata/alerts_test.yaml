# For `promtool test rules`: each series is healthy for 20 minutes, and then is not.
rule_files: [../../deploy/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cutline_ready{job="cutline", instance="n1"}', values: "1+0x20 0+0x20"}
      - {series: 'cutline_leaderless_replicas{job="cutline", instance="n1"}', values: "0+0x20 2+0x20"}
      - {series: 'cutline_replicas_without_quorum{job="cutline", instance="n1"}', values: "0+0x20 2+0x20"}
      - {series: 'cutline_root_leaderless{job="cutline", instance="n1"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_region_cut_off{job="cutline", instance="n1"}', values: "0+0x41"}
      # Node n2 is cut off, which raises neither CutlineQuorumLost nor CutlineRootLeaderless.
      - {series: 'cutline_replicas_without_quorum{job="cutline", instance="n2"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_root_leaderless{job="cutline", instance="n2"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_region_cut_off{job="cutline", instance="n2"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_cluster_time_seconds{job="cutline", instance="n1"}', values: "0+60x20 1270+60x20"}
      - {series: 'cutline_under_replicated_groups{job="cutline", instance="n1"}', values: "0+0x20 3+0x20"}
      - {series: 'cutline_cut_age_seconds{job="cutline", instance="n1"}', values: "0.1+0x20 11+0x20"}
      - {series: 'cutline_cut_lag_seconds{job="cutline", instance="n1"}', values: "1.2+0x20 12+0x20"}
      - {series: 'cutline_lagging_ranges{job="cutline", instance="n1"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_disk_seconds_until_full{job="cutline", instance="n1"}', values: "86400+0x20 3600+0x20"}
      - {series: 'cutline_disk_low{job="cutline", instance="n1"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_refusing_growth{job="cutline", instance="n1"}', values: "0+0x20 1+0x20"}
      - {series: 'cutline_retention_configured_seconds{job="cutline", instance="n1"}', values: "3600+0x20 3600+0x20"}
      - {series: 'cutline_retention_window_seconds{job="cutline", instance="n1"}', values: "3600+0x20 300+0x20"}
      - {series: 'cutline_clock_offset_seconds{job="cutline", instance="n1"}', values: "0.1+0x20 -0.6+0x20"}
      - {series: 'cutline_certificate_expiry_seconds{job="cutline", instance="n1"}', values: "2592000+0x20 86400+0x20"}
      - {series: 'cutline_certificate_files_rejected{job="cutline", instance="n1"}', values: "0+0x20 1+0x20"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="CutlineNodeDown"}', value: 1}
          - {labels: '{alertname="CutlineLeaderlessGroups"}', value: 1}
          - {labels: '{alertname="CutlineQuorumLost"}', value: 1}
          - {labels: '{alertname="CutlineRootLeaderless"}', value: 1}
          - {labels: '{alertname="CutlineRegionCutOff"}', value: 1}
          - {labels: '{alertname="CutlineClusterTimeOffset"}', value: 1}
          - {labels: '{alertname="CutlineUnderReplicatedGroups"}', value: 1}
          - {labels: '{alertname="CutlineCutsStalled"}', value: 1}
          - {labels: '{alertname="CutlineCutLag"}', value: 1}
          - {labels: '{alertname="CutlineLaggingRanges"}', value: 1}
          - {labels: '{alertname="CutlineDiskFillingUp"}', value: 1}
          - {labels: '{alertname="CutlineDiskLow"}', value: 1}
          - {labels: '{alertname="CutlineWritesRefused"}', value: 1}
          - {labels: '{alertname="CutlineRetentionShrunk"}', value: 1}
          - {labels: '{alertname="CutlineClockOffset"}', value: 1}
          - {labels: '{alertname="CutlineCertificateExpiry"}', value: 1}
          - {labels: '{alertname="CutlineCertificateFilesRejected"}', value: 1}
  # No root replica is scraped.
  - interval: 1m
    input_series:
      - {series: 'cutline_ready{job="cutline", instance="n1"}', values: "1+0x5"}
      - {series: 'up{job="cutline", instance="n2"}', values: "0+0x5"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CutlineCutsStalled"}', value: 1}
          - {labels: '{alertname="CutlineNodeDown"}', value: 1}
  # The mirrors of n1 are cut off, and those of n2 belong to idle cells.
  - interval: 1m
    input_series:
      - {series: 'cutline_mirror_lag_seconds{job="cutline", instance="n1"}', values: "0+60x5"}
      - {series: 'cutline_mirror_lag_seconds{job="cutline", instance="n2"}', values: "1+0x5"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CutlineMirrorLag"}', value: 1}
  # A home of n1 is lost, and one of n2 has a slow election.
  - interval: 1m
    input_series:
      - {series: 'cutline_transactions_in_doubt{job="cutline", instance="n1"}', values: "0 3+0x4"}
      - {series: 'cutline_transactions_in_doubt{job="cutline", instance="n2"}', values: "0+0x4 3"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CutlineTransactionsInDoubt"}', value: 1}
  # n1 is demoted repeatedly and always throttles. n2 is demoted once, and throttles half of the time.
  - interval: 1m
    input_series:
      - {series: 'cutline_slow_penalty_ratio{job="cutline", instance="n1"}', values: "0+0x30 1 0 1 0 1 0 1 0 1 1"}
      - {series: 'cutline_slow_penalty_ratio{job="cutline", instance="n2"}', values: "0+0x38 1 0"}
      - {series: 'cutline_background_throttled_milliseconds_total{job="cutline", instance="n1"}', values: "0+60000x40"}
      - {series: 'cutline_background_throttled_milliseconds_total{job="cutline", instance="n2"}', values: "0+30000x40"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CutlineSlowNode"}', value: 1}
          - {labels: '{alertname="CutlineBackgroundThrottled"}', value: 1}
  # 2% of the writes of n1 are slow, and 0.5% of those of n2. n3 has a slow write among ten in each minute.
  - interval: 1m
    input_series:
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n1", kind="write", le="0.512"}', values: "0+9800x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n1", kind="write", le="1.024"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n1", kind="write", le="+Inf"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n1", kind="write"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n2", kind="write", le="0.512"}', values: "0+9950x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n2", kind="write", le="1.024"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n2", kind="write", le="+Inf"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n2", kind="write"}', values: "0+10000x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n3", kind="write", le="0.512"}', values: "0+9x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n3", kind="write", le="1.024"}', values: "0+10x10"}
      - {series: 'cutline_operation_duration_seconds_bucket{job="cutline", instance="n3", kind="write", le="+Inf"}', values: "0+10x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n3", kind="write"}', values: "0+10x10"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CutlineHighLatency", instance="n1"}', value: 1}
  # n1 fails 0.12% of its operations with two codes, and n2 0.05%. n3 has one burst of errors, and n4 is idle.
  - interval: 1m
    input_series:
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n1", kind="read"}', values: "0+9000x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n1", kind="write"}', values: "0+1000x10"}
      - {series: 'cutline_failed_operations_total{job="cutline", instance="n1", code="unavailable"}', values: "0+6x10"}
      - {series: 'cutline_failed_operations_total{job="cutline", instance="n1", code="overloaded"}', values: "0+6x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n2", kind="read"}', values: "0+10000x10"}
      - {series: 'cutline_failed_operations_total{job="cutline", instance="n2", code="unavailable"}', values: "0+5x10"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n3", kind="read"}', values: "0+10000x10"}
      - {series: 'cutline_failed_operations_total{job="cutline", instance="n3", code="unavailable"}', values: "0+0x8 5000 5000"}
      - {series: 'cutline_operation_duration_seconds_count{job="cutline", instance="n4", kind="read"}', values: "0+0x10"}
      - {series: 'cutline_failed_operations_total{job="cutline", instance="n4", code="unavailable"}', values: "0+0x10"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CutlineHighErrorRate", instance="n1"}', value: 1}
  # A link of n1 loses packets repeatedly, and one of n2 once.
  - interval: 1m
    input_series:
      - {series: 'cutline_peer_packet_loss_ratio{job="cutline", instance="n1"}', values: "0 0.01 0 0.01 0 0.01 0 0.01 0"}
      - {series: 'cutline_peer_packet_loss_ratio{job="cutline", instance="n2"}', values: "0+0x6 0.3 0"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CutlinePacketLoss", instance="n1"}', value: 1}
  # The archive of r1 is late and failing on all nodes, and has a gap of now. That of r2 is so on one node, and its gap is over a day old.
  - interval: 1m
    input_series:
      - {series: 'cutline_archive_interval_seconds{job="cutline", instance="n1", archive_region="r1"}', values: "30+0x12"}
      - {series: 'cutline_archive_lag_seconds{job="cutline", instance="n1", archive_region="r1"}', values: "30+60x12"}
      - {series: 'cutline_archive_failing{job="cutline", instance="n1", archive_region="r1"}', values: "1+0x12"}
      - {series: 'cutline_archive_last_gap_time_seconds{job="cutline", instance="n1", archive_region="r1"}', values: "1+0x12"}
      - {series: 'cutline_archive_interval_seconds{job="cutline", instance="n1", archive_region="r2"}', values: "30+0x12"}
      - {series: 'cutline_archive_lag_seconds{job="cutline", instance="n1", archive_region="r2"}', values: "30+60x12"}
      - {series: 'cutline_archive_failing{job="cutline", instance="n1", archive_region="r2"}', values: "1+0x12"}
      - {series: 'cutline_archive_interval_seconds{job="cutline", instance="n2", archive_region="r2"}', values: "30+0x12"}
      - {series: 'cutline_archive_lag_seconds{job="cutline", instance="n2", archive_region="r2"}', values: "140+0x12"}
      - {series: 'cutline_archive_failing{job="cutline", instance="n2", archive_region="r2"}', values: "0+0x12"}
      - {series: 'cutline_archive_last_gap_time_seconds{job="cutline", instance="n2", archive_region="r2"}', values: "-90000+0x12"}
    promql_expr_test:
      - expr: count by (alertname, archive_region) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="CutlineArchiveLag", archive_region="r1"}', value: 1}
          - {labels: '{alertname="CutlineArchiveFailing", archive_region="r1"}', value: 1}
          - {labels: '{alertname="CutlineArchiveGap", archive_region="r1"}', value: 1}
