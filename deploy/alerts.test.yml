# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: certificates
    interval: 1m
    input_series:
      # A year's, with 61 days, 59 days and 6 days left; an expired peer's; and one that is not valid yet.
      - { series: 'quorumline_certificate_left_seconds{instance="a",role="server"}', values: 5270400x10 }
      - { series: 'quorumline_certificate_lifetime_seconds{instance="a",role="server"}', values: 31622400x10 }
      - { series: 'quorumline_certificate_left_seconds{instance="b",role="caller"}', values: 5097600x10 }
      - { series: 'quorumline_certificate_lifetime_seconds{instance="b",role="caller"}', values: 31622400x10 }
      - { series: 'quorumline_follower_certificate_left_seconds{instance="c",role="service"}', values: 518400x10 }
      - { series: 'quorumline_follower_certificate_lifetime_seconds{instance="c",role="service"}', values: 31622400x10 }
      - { series: 'quorumline_certificate_left_seconds{instance="d",role="peer"}', values: -1x10 }
      - { series: 'quorumline_certificate_lifetime_seconds{instance="d",role="peer"}', values: 31622400x10 }
      - { series: 'quorumline_certificate_left_seconds{instance="e",role="server"}', values: 31708800x10 }
      - { series: 'quorumline_certificate_lifetime_seconds{instance="e",role="server"}', values: 31622400x10 }
      # A day's, with a third left, which is when cert-manager renews.
      - { series: 'quorumline_certificate_left_seconds{instance="f",role="server"}', values: 28800x10 }
      - { series: 'quorumline_certificate_lifetime_seconds{instance="f",role="server"}', values: 86400x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"QuorumlineCertificate.*", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorumlineCertificateDue",instance="b"}', value: 1 }
          - { labels: '{alertname="QuorumlineCertificateDue",instance="c"}', value: 1 }
          - { labels: '{alertname="QuorumlineCertificateDue",instance="d"}', value: 1 }
          - { labels: '{alertname="QuorumlineCertificateExpiring",instance="c"}', value: 1 }
          - { labels: '{alertname="QuorumlineCertificateNotValidYet",instance="e"}', value: 1 }

  - name: healthy
    interval: 1m
    input_series:
      - { series: 'up{job="quorumline"}', values: 1x40 }
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'quorumline_commit_stall_seconds', values: 0x40 }
      - { series: 'quorumline_applied_slot', values: 0+100x40 }
      - { series: 'quorumline_voters', values: 7x40 }
      - { series: 'quorumline_voters_live', values: 6x40 }
      - { series: 'quorumline_peers_diverged', values: 0x40 }
      - { series: 'quorumline_messages_conflicting_total', values: 0x40 }
      - { series: 'quorumline_voting', values: 1x40 }
      - { series: 'quorumline_catch_up_left', values: 9000-100x40 }
      - { series: 'quorumline_wait_seconds_bucket{le="0.3"}', values: 0+100x40 }
      - { series: 'quorumline_wait_seconds_bucket{le="+Inf"}', values: 0+100x40 }
      - { series: 'quorumline_floor_seconds', values: 0.2x40 }
      - { series: 'quorumline_expected_wait_seconds', values: 0.3x40 }
      - { series: 'quorumline_wal_sync_seconds_bucket{le="0.01"}', values: 0+100x40 }
      - { series: 'quorumline_wal_sync_seconds_bucket{le="+Inf"}', values: 0+100x40 }
      - { series: 'quorumline_disks_full', values: 0x40 }
      - { series: 'quorumline_disk_low', values: 0x40 }
      - { series: 'quorumline_disk_free_bytes', values: 1000000-1x40 }
      - { series: 'quorumline_quota_used', values: 70x40 }
      - { series: 'quorumline_quota_limit', values: 100x40 }
      - { series: 'quorumline_quota_fullest_service_ratio', values: 0.8x40 }
      - { series: 'quorumline_peer_connected', values: 1x40 }
      - { series: 'quorumline_peer_silent', values: 0x40 }
      - { series: 'quorumline_follower_staleness_seconds', values: 1x40 }
      - { series: 'quorumline_refusals_total', values: 0+1x40 }
      - { series: 'quorumline_requests_total', values: 0+100x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []

  - name: no majority
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 0x40 }
      - { series: 'quorumline_expected_wait_seconds', values: 60x40 }
      - { series: 'quorumline_follower_staleness_seconds', values: 0+60x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineUnavailable"}', value: 1 }
          - { labels: '{alertname="QuorumlineReplicaDown"}', value: 1 }
          - { labels: '{alertname="QuorumlineAppendsStuck"}', value: 1 }
          - { labels: '{alertname="QuorumlineFollowerStale"}', value: 1 }

  - name: nothing is scraped
    interval: 1m
    input_series:
      - { series: 'up{job="quorumline"}', values: 0x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineUnavailable"}', value: 1 }
          - { labels: '{alertname="QuorumlineReplicaDown"}', value: 1 }

  - name: a follower is dead, and a caller's certificate has run out
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'up{job="quorumline-followers"}', values: 0x40 }
      - { series: 'quorumline_certificate_left_seconds{role="caller"}', values: 130 70 10 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineFollowerDown"}', value: 1 }
          - { labels: '{alertname="QuorumlineCertificateExpiring"}', value: 1 }

  - name: hung disks
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'quorumline_commit_stall_seconds', values: 20x40 }
      - { series: 'quorumline_applied_slot', values: 5x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineCommitsStalled"}', value: 1 }

  - name: members in trouble
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'quorumline_voters', values: 7x40 }
      - { series: 'quorumline_voters_live', values: 4x40 }
      - { series: 'quorumline_peers_diverged', values: 1x40 }
      - { series: 'quorumline_voting', values: 0x40 }
      - { series: 'quorumline_catch_up_left', values: 100+1x40 }
      - { series: 'quorumline_peer_connected', values: 0x40 }
      - { series: 'quorumline_peer_silent', values: 0x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineNoFailureToSpare"}', value: 1 }
          - { labels: '{alertname="QuorumlineLogForked"}', value: 1 }
          - { labels: '{alertname="QuorumlineReplicaWithoutVote"}', value: 1 }
          - { labels: '{alertname="QuorumlineCatchUpStalled"}', value: 1 }
          - { labels: '{alertname="QuorumlineLinkDown"}', value: 1 }

  - name: slow
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'quorumline_floor_seconds', values: 0.2x40 }
      - { series: 'quorumline_wait_seconds_bucket{le="2"}', values: 0+100x40 }
      - { series: 'quorumline_wait_seconds_bucket{le="+Inf"}', values: 0+100x40 }
      - { series: 'quorumline_wal_sync_seconds_bucket{le="2"}', values: 0+100x40 }
      - { series: 'quorumline_wal_sync_seconds_bucket{le="+Inf"}', values: 0+100x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineWaitsFarAboveFloor"}', value: 1 }
          - { labels: '{alertname="QuorumlineSlowDisk"}', value: 1 }

  - name: full
    interval: 1m
    input_series:
      - { series: 'quorumline_serving', values: 1x40 }
      - { series: 'quorumline_disks_full', values: 1x40 }
      - { series: 'quorumline_disk_low', values: 1x40 }
      - { series: 'quorumline_quota_used', values: 90x40 }
      - { series: 'quorumline_quota_limit', values: 100x40 }
      - { series: 'quorumline_quota_fullest_service_ratio', values: 0.95x40 }
      - { series: 'quorumline_refusals_total', values: 0+10x40 }
      - { series: 'quorumline_requests_total', values: 0+100x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorumlineDisksFull"}', value: 1 }
          - { labels: '{alertname="QuorumlineDiskLow"}', value: 1 }
          - { labels: '{alertname="QuorumlineClusterNearQuota"}', value: 1 }
          - { labels: '{alertname="QuorumlineServiceNearQuota"}', value: 1 }
          - { labels: '{alertname="QuorumlineRequestsRefused"}', value: 1 }

  - name: a dead member of three has been replaced
    interval: 1m
    input_series:
      - { series: 'quorumline_voters{instance="a"}', values: 2x10 }
      - { series: 'quorumline_voters_live{instance="a"}', values: 2x10 }
      - { series: 'quorumline_peer_silent{instance="a",peer="b"}', values: 0x10 }
      - { series: 'quorumline_peer_silent{instance="a",peer="c"}', values: 1x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuorumlineNoFailureToSpare", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{}', value: 1 }]

  - name: two members
    interval: 1m
    input_series:
      - { series: 'quorumline_voters{instance="a"}', values: 2x10 }
      - { series: 'quorumline_voters_live{instance="a"}', values: 2x10 }
      - { series: 'quorumline_peer_silent{instance="a",peer="b"}', values: 0x10 }
      - { series: 'quorumline_peer_silent{instance="b",peer="a"}', values: 0x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="QuorumlineNoFailureToSpare"}', eval_time: 10m, exp_samples: [] }

  - name: a new disk takes its log, and another keeps filling
    interval: 1m
    input_series:
      - { series: 'quorumline_disk_free_bytes{instance="a"}', values: 60000-300x7 57900x70 }
      - { series: 'quorumline_disk_free_bytes{instance="b"}', values: 60000-300x77 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="QuorumlineDiskLow",instance="a"}', eval_time: 8m, exp_samples: [] }
      - expr: count by (instance) (ALERTS{alertname="QuorumlineDiskLow", alertstate="firing"})
        eval_time: 66m
        exp_samples: [{ labels: '{instance="b"}', value: 1 }]
