# For `promtool test rules`. Ten minutes just short of every limit, with a brief fencing and a brief
# rebuild, must raise no alert. Then everything goes wrong at once, and must raise every one.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="glockworks",instance="n"}', values: 1x9 0x20 }
      - { series: 'glockworks_master_serving{instance="m"}', values: 1x9 0x20 }
      - { series: 'glockworks_node_longest_wait_seconds{instance="n"}', values: 9x9 11x20 }
      - { series: 'glockworks_node_failed_calls_total{instance="n"}', values: 4x9 5+1x20 }
      - { series: 'glockworks_node_incarnations_total{instance="n"}', values: 1x14 2x15 }
      - { series: 'glockworks_view_fencing{instance="m",node="n"}', values: _x4 1 stale _x3 1x20 }
      - { series: 'glockworks_master_shards_rebuilding{instance="m"}', values: 0x4 21 0x3 21x20 }
      - { series: 'glockworks_view_epoch{instance="m"}', values: 0+12x9 108x20 }
      - { series: 'glockworks_view_live_members{instance="m"}', values: 3x30 }
      - { series: 'glockworks_node_disk_silent_seconds{instance="n"}', values: 1x9 6x20 }
      - { series: 'glockworks_store_failures_total{instance="s"}', values: 0x9 1+1x20 }
      - { series: 'glockworks_node_late_renewals_total{instance="n"}', values: 0x4 1x4 2+1x20 }
      - { series: 'glockworks_volume_bytes{instance="n"}', values: 100x30 }
      - { series: 'glockworks_volume_free_bytes{instance="n"}', values: 11x30 }
      - { series: 'glockworks_volume_inodes{instance="n"}', values: 100x30 }
      - { series: 'glockworks_volume_free_inodes{instance="n"}', values: 11x9 9x20 }
      - { series: 'glockworks_store_backing_bytes{instance="s"}', values: 100x30 }
      - { series: 'glockworks_store_backing_free_bytes{instance="s"}', values: 6x9 4x20 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="GlockworksProcessDown"}', value: 1 }
          - { labels: '{alertname="GlockworksNoMaster"}', value: 1 }
          - { labels: '{alertname="GlockworksLockStuck"}', value: 1 }
          - { labels: '{alertname="GlockworksCallsFailing"}', value: 1 }
          - { labels: '{alertname="GlockworksNodeWasFenced"}', value: 1 }
          - { labels: '{alertname="GlockworksFencingStuck"}', value: 1 }
          - { labels: '{alertname="GlockworksRebuildStuck"}', value: 1 }
          - { labels: '{alertname="GlockworksMasterStandby"}', value: 1 }
          - { labels: '{alertname="GlockworksViewStandsStill"}', value: 1 }
          - { labels: '{alertname="GlockworksDiskSilent"}', value: 1 }
          - { labels: '{alertname="GlockworksStoreFailing"}', value: 1 }
          - { labels: '{alertname="GlockworksLeasesLate"}', value: 1 }
          - { labels: '{alertname="GlockworksVolumeNearlyFull"}', value: 1 }
          - { labels: '{alertname="GlockworksStoreNearlyFull"}', value: 1 }
