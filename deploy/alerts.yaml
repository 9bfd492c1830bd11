# Prometheus alert rules. They expect the scrape job "cutline"; see docs/monitoring.md.
groups:
  - name: cutline
    rules:
      - alert: CutlineNodeDown
        expr: up{job="cutline"} == 0 or cutline_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: CutlineLeaderlessGroups
        expr: cutline_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader."
      # The root replica of a region that is cut off has its own alert.
      - alert: CutlineQuorumLost
        expr: cutline_replicas_without_quorum - cutline_region_cut_off > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} reach no majority of their voters."
      - alert: CutlineRootLeaderless
        expr: cutline_root_leaderless == 1 unless cutline_region_cut_off == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The root replica on {{ $labels.instance }} knows no leader."
      - alert: CutlineRegionCutOff
        expr: cutline_region_cut_off == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The region of {{ $labels.instance }} is cut off, and receives no new cuts."
      - alert: CutlineUnderReplicatedGroups
        expr: sum by (job) (cutline_under_replicated_groups) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups lack a live voter."
      # Even the most current root replica has no new cut.
      - alert: CutlineCutsStalled
        expr: min by (job) (cutline_cut_age_seconds) > 10 or (count by (job) (cutline_ready) unless count by (job) (cutline_cut_age_seconds))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No cuts are published."
      - alert: CutlineCutLag
        expr: cutline_cut_lag_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The latest cut on {{ $labels.instance }} is complete only through {{ $value | humanizeDuration }} ago."
      - alert: CutlineLaggingRanges
        expr: max by (job) (cutline_lagging_ranges) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges lag behind the latest cut; `cutline cut latest` names them."
      - alert: CutlineMirrorLag
        expr: cutline_mirror_lag_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A mirror on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind; a recovery would lose those writes."
      - alert: CutlineArchiveLag
        expr: min by (job, archive_region) (cutline_archive_lag_seconds - cutline_archive_interval_seconds) > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.archive_region }} is {{ $value | humanizeDuration }} late, so local history grows."
      - alert: CutlineArchiveFailing
        expr: min by (job, archive_region) (cutline_archive_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.archive_region }} has errors; `cutline archive status` names the last one."
      - alert: CutlineArchiveGap
        expr: max by (job, archive_region) (cutline_archive_last_gap_time_seconds) > time() - 86400
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.archive_region }} lacks some recent history; `cutline archive status` names it."
      # The range keeps the alert firing for a node that is demoted repeatedly.
      - alert: CutlineSlowNode
        expr: max_over_time(cutline_slow_penalty_ratio[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its region, and has lost leaderships and clients."
      - alert: CutlinePacketLoss
        expr: max_over_time(cutline_peer_packet_loss_ratio[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A link of {{ $labels.instance }} loses up to {{ $value | humanizePercentage }} of its packets; `cutline status` names it."
      # Below one operation per second, single operations would decide the p99.
      - alert: CutlineHighLatency
        expr: >-
          histogram_quantile(0.99, rate(cutline_operation_duration_seconds_bucket[2m])) > 0.512
          and rate(cutline_operation_duration_seconds_count[2m]) >= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}; see `cutline status` and `cutline slow-requests`."
      # An operation that a full node refuses before routing has no duration, so the ratio can exceed 1.
      - alert: CutlineHighErrorRate
        expr: >-
          sum without (code) (rate(cutline_failed_operations_total[2m]))
          / sum without (kind) (rate(cutline_operation_duration_seconds_count[2m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the operations on {{ $labels.instance }} fail."
      - alert: CutlineBackgroundThrottled
        expr: rate(cutline_background_throttled_milliseconds_total[5m]) > 900
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Scans, bulk writes or replica moves on {{ $labels.instance }} are throttled continuously."
      - alert: CutlineDiskFillingUp
        expr: cutline_disk_seconds_until_full < 4 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}."
      - alert: CutlineDiskLow
        expr: cutline_disk_low == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has less than twice its reserve free."
      - alert: CutlineWritesRefused
        expr: cutline_refusing_growth == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses puts and increments for lack of memory or disk space."
      - alert: CutlineTransactionsInDoubt
        expr: cutline_transactions_in_doubt > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} transactions in doubt, whose keys can be neither read nor written."
      - alert: CutlineRetentionShrunk
        expr: min by (job) (cutline_retention_window_seconds < cutline_retention_configured_seconds)
        labels: {severity: warning}
        annotations:
          summary: "Disk pressure has shortened the default retention to {{ $value | humanizeDuration }}."
      - alert: CutlineClockOffset
        expr: abs(cutline_clock_offset_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from cluster time."
      # If all clocks of a region have the same error, only an external clock shows it.
      - alert: CutlineClusterTimeOffset
        expr: abs(cutline_cluster_time_seconds - timestamp(cutline_cluster_time_seconds)) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cluster time on {{ $labels.instance }} is {{ $value | humanizeDuration }} from Prometheus's clock."
      - alert: CutlineCertificateExpiry
        expr: cutline_certificate_expiry_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires in {{ $value | humanizeDuration }}."
      - alert: CutlineCertificateFilesRejected
        expr: cutline_certificate_files_rejected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The TLS files of {{ $labels.instance }} are not usable, so it would not restart."
