# promtool test rules deploy/backup/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - name: a backup that keeps up for an hour, fails for two, and is then gone
    interval: 1m
    input_series:
      - { series: quorumline_backup_complete_timestamp_seconds, values: 0+60x60 3600x120 }
      - { series: quorumline_backup_failures_total, values: 0x60 0+1x120 }
      - { series: quorumline_backup_hole_timestamp_seconds, values: -9999x100 6000x80 }
      - { series: quorumline_backup_verified_timestamp_seconds, values: 0x60 -200000x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 55m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples:
          - { labels: '{alertname="QuorumlineBackupBehind"}', value: 1 }
          - { labels: '{alertname="QuorumlineBackupHole"}', value: 1 }
          - { labels: '{alertname="QuorumlineBackupNotVerified"}', value: 1 }
          - { labels: '{alertname="QuorumlineBackupFailing"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 240m
        exp_samples:
          - { labels: '{alertname="QuorumlineBackupBehind"}', value: 1 }

  - name: a new archive that is never verified
    interval: 5m
    input_series:
      - { series: quorumline_backup_verified_timestamp_seconds, values: _x900 0x700 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="QuorumlineBackupNotVerified"}', eval_time: 122h, exp_samples: [] }
      - expr: count(ALERTS{alertname="QuorumlineBackupNotVerified", alertstate="firing"})
        eval_time: 125h
        exp_samples: [{ labels: '{}', value: 1 }]
