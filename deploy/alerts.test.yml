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
