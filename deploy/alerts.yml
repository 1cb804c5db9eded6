# Example Prometheus rules, for one cluster scraped as the job "quorumline".
# docs/operations.md says what to do about each.
groups:
  - name: quorumline
    rules:
      - alert: QuorumlineUnavailable
        expr: max(quorumline_serving) == 0 or absent(quorumline_serving)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No replica can commit. Bring a majority back; nothing acknowledged is lost.

      - alert: QuorumlineNoFailureToSpare
        expr: max(quorumline_voters_live) == floor(max(quorumline_voters) / 2) + 1 and max(quorumline_voters) > 2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: One more failure stops the cluster.

      - alert: QuorumlineReplicaDown
        expr: up{job="quorumline"} == 0 or quorumline_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not serving. Its log and /readyz say why."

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

      - alert: QuorumlineSlowDisk
        expr: histogram_quantile(0.9, rate(quorumline_wal_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Syncs at {{ $labels.instance }} are slow, so its votes come late."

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
