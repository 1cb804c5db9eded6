# Alerts for one cluster's `quorumline backup --follow --metrics`. Load them only where that runs.
groups:
  - name: quorumline-backup
    rules:
      # Any one of several processes keeps the archive complete. This also fires if none can be scraped.
      - alert: QuorumlineBackupBehind
        expr: >
          time() - max(quorumline_backup_complete_timestamp_seconds) > 120
            or absent(quorumline_backup_complete_timestamp_seconds)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The backup lacks recent appends, or is not running. Its log says why."

      - alert: QuorumlineBackupHole
        expr: time() - max(max_over_time(quorumline_backup_hole_timestamp_seconds[1h])) < 3600
        labels: { severity: ticket }
        annotations:
          summary: "A stretch of time cannot be restored. `quorumline backups` lists it."

      # The time is 0 until the first verification. The two days then count from the first scrape.
      - alert: QuorumlineBackupNotVerified
        expr: >
          time() - max(quorumline_backup_verified_timestamp_seconds) > 2 * 86400
            and (max(quorumline_backup_verified_timestamp_seconds) != 0
              or count(count_over_time(quorumline_backup_verified_timestamp_seconds[7d] offset 2d)))
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "`quorumline backups` has not verified the archive for two days. A piece may be damaged, or the key lost."

      - alert: QuorumlineBackupFailing
        expr: increase(quorumline_backup_failures_total[15m]) > 5
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The backup at {{ $labels.instance }} keeps failing to fetch, store or prune. Its log says why."
