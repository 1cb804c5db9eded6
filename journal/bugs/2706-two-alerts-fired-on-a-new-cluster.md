# 2706: Two alerts fired on a healthy new cluster

**Fixed.** **Found by** an independent tester (a model), on a real cluster and with `promtool`.

**How it showed.** `BackupNotVerified` was pending at once, and would have said "for two days" after an hour. `DiskLow` fired while an empty disk of 60 GB took its first 2 GB.

**Cause.** The time of the last verification is 0 until the first, which the rule read as 1970. And the forecast for six hours was made from a few minutes of samples.

**Fix.** An archive that was never verified counts from when its job was first scraped. The forecast waits for an hour of samples. We did not count from the first snapshot, since the metric has only the last.

**Cost.** The first alert needs a Prometheus that keeps over two days. In a replica's first hour, `DiskLow` fires only once the disk is low.

**Tests.** "a new archive that is never verified" in `deploy/backup/alerts.test.yml`, and "a new disk takes its log, and another keeps filling" in `deploy/alerts.test.yml`. Both failed before.
The case "full" had only half an hour of samples, so it now sets `quorumline_disk_low`, and the new case covers the forecast.
