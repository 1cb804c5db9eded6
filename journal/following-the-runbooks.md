# Following the runbooks

The tests cover each recovery, but through a harness that knows what to wait for. So we followed four runbooks from the manual alone, with a shell and three replicas with TLS.

| runbook | how we brought it about | what happened | what changed |
|---|---|---|---|
| A fork | Two replicas acknowledged an append. One of them was then put back with its anchor, and started beside the third. | The replica that had the append exited with 65. `rejoin` brought it back, and restoring `forked.backup` showed the lost append. | Looking for lost appends was in the prose before the numbered steps, where it was easy to skip. It is now a step. |
| Full disks | A service wrote values of 1 MB to disks of 256 MiB. Later another program filled one disk. | `DISK_FULL` came after 120 values. Writes resumed 12 s after the deletes. The one full replica recovered once the file was gone. | That replica's status said "catching up", where the manual promised "out of disk space". The manual now names both. |
| The upgrade from 0.1.0 | A cluster and a follower, founded and written by 0.1.0 | Every step worked. So did the old command line against the new cluster, and restoring the old backup. | Such a cluster has no `cluster.toml`, which the page on certificates took for granted. |
| Encryption at rest | ext4 on a loop device | The first two commands failed. `tune2fs` could not write to the mounted device, and `fscrypt setup` was still calibrating its passphrase hash after 200 s on a busy machine. | The recipe now runs `tune2fs` before the mount, skips that calibration, and makes the key. The raw image then showed no value and no private key. |

The comment in a new `config.toml` gave `start_grace_ms` as 10,000, though the default is 7,000.

The Grafana dashboard has never been rendered, since neither Debian nor conda-forge gave us Grafana. Only its queries are tested.
