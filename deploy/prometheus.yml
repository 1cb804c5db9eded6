# Scrapes one cluster and its followers. Make the folder `monitor` beside this file with:
#
#     quorumline certify monitor --cluster cluster --out monitor
#     quorumline rights set monitor --read .quotas/
#
# Without cert_file and key_file, the metrics are totals that name no service.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quorumline
    scheme: https
    tls_config: &tls
      ca_file: monitor/authority.pem
      cert_file: monitor/service.pem
      key_file: monitor/service.key
    static_configs:
      - targets: ["iad.example:7400", "lhr.example:7400", "sin.example:7400"]
  - job_name: quorumline-followers
    scheme: https
    tls_config: *tls
    static_configs:
      - targets: ["gig.example:7400"]
