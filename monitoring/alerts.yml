# Alert rules for Prometheus. Each names its section of docs/runbook.md.
groups:
  - name: glockworks
    rules:
      - alert: GlockworksProcessDown
        expr: up{job="glockworks"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: A process does not answer

      - alert: GlockworksNoMaster
        expr: sum(glockworks_master_serving) == 0 or absent(glockworks_master_serving)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No master is serving, so no lock can move"
          runbook: No master is serving

      - alert: GlockworksLockStuck
        expr: glockworks_node_longest_wait_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "A call on {{ $labels.instance }} has waited over 10 s"
          runbook: Programs hang

      - alert: GlockworksCallsFailing
        expr: increase(glockworks_node_failed_calls_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Programs on {{ $labels.instance }} have been given EIO"
          runbook: Programs get I/O errors

      - alert: GlockworksNodeWasFenced
        expr: increase(glockworks_node_incarnations_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} was fenced, and has joined again"
          runbook: A node was fenced

      - alert: GlockworksFencingStuck
        expr: max by (node) (glockworks_view_fencing) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} is still being fenced, and keeps its locks"
          runbook: A fencing does not end

      - alert: GlockworksRebuildStuck
        expr: glockworks_master_shards_rebuilding > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot finish rebuilding its shards"
          runbook: A master stays standby or rebuilding

      - alert: GlockworksMasterStandby
        expr: glockworks_master_serving == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but has no shards"
          runbook: A master stays standby or rebuilding

      - alert: GlockworksViewStandsStill
        expr: changes(glockworks_view_epoch[2m]) == 0 and on () (max(glockworks_view_live_members) > 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The view has not changed, so etcd or the disk is away"
          runbook: etcd is down

      - alert: GlockworksDiskSilent
        expr: glockworks_node_disk_silent_seconds > 5
        labels: { severity: critical }
        annotations:
          summary: "The disk does not answer {{ $labels.instance }}"
          runbook: The disk does not answer

      - alert: GlockworksStoreFailing
        expr: increase(glockworks_store_failures_total[5m]) > 0 or increase(glockworks_store_rotten_sectors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The store's own disk is failing requests, is full, or has rotted"
          runbook: The disk does not answer

      - alert: GlockworksLeasesLate
        expr: increase(glockworks_node_late_renewals_total[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps pausing for want of a lease"
          runbook: The farm is slow

      - alert: GlockworksVolumeNearlyFull
        expr: max(1 - glockworks_volume_free_bytes / glockworks_volume_bytes) > 0.9
          or max(1 - glockworks_volume_free_inodes / glockworks_volume_inodes) > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The volume is over 90% full"
          runbook: The volume is full

      - alert: GlockworksStoreNearlyFull
        expr: glockworks_store_backing_free_bytes / glockworks_store_backing_bytes < 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The file system under the store is over 95% full"
          runbook: The volume is full
