# Example Prometheus rules, for one cluster scraped as the job "quorumline".
# docs/monitoring.md says what to do about each.
groups:
  - name: quorumline
    rules:
      - alert: QuorumlineUnavailable
        expr: max(quorumline_serving) == 0 or absent(quorumline_serving)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No replica can commit. Bring a majority back; nothing acknowledged is lost.

      # A replica that has nothing to commit may not notice, so one witness is enough while no replica's log moves.
      - alert: QuorumlineCommitsStalled
        expr: max(quorumline_commit_stall_seconds) > 10 and max(changes(quorumline_applied_slot[1m])) == 0
        labels: { severity: page }
        annotations:
          summary: The replicas hear each other, but nothing commits. Look for hung disks; each /readyz names its own.

      # A cluster of one or two never has any to spare. One of three has only two voters while a member is being replaced.
      - alert: QuorumlineNoFailureToSpare
        expr: >
          max(quorumline_voters_live) == floor(max(quorumline_voters) / 2) + 1
            and (max(quorumline_voters) > 2 or max(count without (peer) (quorumline_peer_silent)) > 1)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: One more failure stops the cluster.

      # No delay: the forked replica stops within a few round trips, and its peers go on reporting it.
      - alert: QuorumlineLogForked
        expr: quorumline_peers_diverged > 0 or increase(quorumline_messages_conflicting_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} and a peer disagree on the content of the log. Its log names the peer."

      - alert: QuorumlineReplicaDown
        expr: up{job="quorumline"} == 0 or quorumline_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not serving. Its log and /readyz say why."

      - alert: QuorumlineFollowerDown
        expr: up{job="quorumline-followers"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The follower {{ $labels.instance }} cannot be scraped. It has stopped, or its certificate has expired."

      - alert: QuorumlineReplicaWithoutVote
        expr: quorumline_voting == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not got its vote back."

      - alert: QuorumlineCatchUpStalled
        expr: quorumline_catch_up_left > 0 and delta(quorumline_catch_up_left[10m]) >= 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not gaining on its peers. Check its links and its disk."

      - alert: QuorumlineWaitsFarAboveFloor
        expr: >
          histogram_quantile(0.99, rate(quorumline_wait_seconds_bucket[5m]))
            > 3 * avg_over_time(quorumline_floor_seconds[5m]) + 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Appends through {{ $labels.instance }} wait far longer than the network explains."

      # The histogram above counts only waits that have ended.
      - alert: QuorumlineAppendsStuck
        expr: quorumline_expected_wait_seconds > 10
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Appends through {{ $labels.instance }} are not committing. Check its disk and its outgoing links."

      - alert: QuorumlineRequestsRefused
        expr: sum by (service) (rate(quorumline_refusals_total[5m])) > 0.05 * sum by (service) (rate(quorumline_requests_total[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: 'Over 5% of the requests of {{ or $labels.service "all services" }} are refused. The dashboard shows the codes, and who sends the most.'

      - alert: QuorumlineSlowDisk
        expr: histogram_quantile(0.9, rate(quorumline_wal_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Syncs at {{ $labels.instance }} are slow, so its votes come late."

      - alert: QuorumlineDisksFull
        expr: max(quorumline_disks_full) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disks are nearly full, so appends that store a value are refused. Free space, delete keys, or lower the retention with quorumline set-retention.

      # The forecast waits for an hour of samples, since a new disk fills quickly until the log has reached its retention.
      - alert: QuorumlineDiskLow
        expr: >
          quorumline_disk_low == 1
            or (predict_linear(quorumline_disk_free_bytes[1h], 6 * 3600) < 0 and quorumline_disk_free_bytes offset 1h)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within six hours."

      - alert: QuorumlineClusterNearQuota
        expr: max by (resource) (quorumline_quota_used / quorumline_quota_limit) > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster has used most of its quota of {{ $labels.resource }}. At the limit, every service is refused."

      - alert: QuorumlineServiceNearQuota
        expr: max by (resource) (quorumline_quota_fullest_service_ratio) > 0.9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A service has used most of its quota of {{ $labels.resource }}. `quorumline quota show` says which."

      - alert: QuorumlineLinkDown
        expr: quorumline_peer_connected == 0 and quorumline_peer_silent == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} hears of {{ $labels.peer }} only through others."

      - alert: QuorumlineFollowerStale
        expr: quorumline_follower_staleness_seconds > 30
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The follower {{ $labels.instance }} serves old data. Its log says whether it is cut off or refused."

      # In the last quarter of its life, and within 60 days. The role `caller` is a connected service, which `status` names.
      - alert: QuorumlineCertificateDue
        expr: >
          quorumline_certificate_left_seconds < clamp_max(quorumline_certificate_lifetime_seconds / 4, 60 * 86400)
            or quorumline_follower_certificate_left_seconds < clamp_max(quorumline_follower_certificate_lifetime_seconds / 4, 60 * 86400)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.role }} certificate at {{ $labels.instance }} is due for renewal. See docs/security.md."

      # In the last tenth, and within 7 days. Peers do not mind each other's dates, so theirs wake nobody.
      # A caller's certificate leaves the metrics when it expires, so one that was seen to run out counts for another hour.
      - alert: QuorumlineCertificateExpiring
        expr: >
          quorumline_certificate_left_seconds{role!="peer"} < clamp_max(quorumline_certificate_lifetime_seconds / 10, 7 * 86400)
            or quorumline_follower_certificate_left_seconds < clamp_max(quorumline_follower_certificate_lifetime_seconds / 10, 7 * 86400)
            or min_over_time(quorumline_certificate_left_seconds{role="caller"}[1h]) < 120
            or min_over_time(quorumline_follower_certificate_left_seconds{role="caller"}[1h]) < 120
        labels: { severity: page }
        annotations:
          summary: "The {{ $labels.role }} certificate at {{ $labels.instance }} is about to expire, or has, which shuts clients out."

      - alert: QuorumlineCertificateNotValidYet
        expr: >
          quorumline_certificate_left_seconds > quorumline_certificate_lifetime_seconds
            or quorumline_follower_certificate_left_seconds > quorumline_follower_certificate_lifetime_seconds
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} is behind its {{ $labels.role }} certificate, so it may refuse its clients."
