# Upgrading from 4bda1e4 to 0.1.0

These were the notes for the one upgrade before the first release. Today such a folder takes [the steps for 0.1.0](../CHANGELOG.md#upgrading-from-010), and the changes below apply as well.

Data folders, backups, `config.toml` and certificates work as they are. But the peers' protocol has changed, so **this is no rolling
upgrade**: replicas of the two releases refuse each other, and log "it speaks another wire version".

1. Take a `backup` with the old binary. **It is the only way back**, since the old binary refuses a folder once the new one has started
   in it, and refuses the new one's backups.
2. Delete any copies of data folders. They have no [stamp](../docs/guarantees.md#disks), so nothing would show that they are old.
3. Stop all replicas. Old followers go on serving stale reads.
4. Start them all with the new binary, and wait for `/readyz`. The first start reads the whole log, and rewrites it to mark where each
   batch ends. It needs room for one segment (32 MiB), and its ports are closed meanwhile, so give a liveness probe a minute more.
5. Restart the followers with the new binary, each after its sources. Each answers nothing until it has once caught up with a source.
6. Upgrade the client libraries. Old ones still work, but only new ones show every batch whole and notice a copy of the cluster.

**Unmarked entries.** Step 4 can mark the last 1.4 million requests. Older ones [stay unmarked](../docs/data-model.md#data-from-earlier-releases) until retention trims them.

## What has changed for an operator

| | |
|---|---|
| Moving data | A copied folder is noticed, and waits. A majority that is moved by copying needs [`quorumline vouch`](../docs/operations.md#moving-a-replica). |
| `/readyz` | A new or repaired replica passes only once it has fetched the retained log, and so does one that was fetching it during the upgrade. It also fails while the disk hangs. |
| Lost disks | Such a replica answers no read, not even a stale one, until it has its vote back. |
| Low disks | They no longer trim the log, so `DISK_FULL` lasts until you [make room](../docs/operations.md#disk-space). The retention is fitted to the file system's size at start: on a shared disk, set `retained_bytes` to what you can spare. |
| Disk use | While a replica catches up, its WAL grows by what is written meanwhile: [up to 3 GiB, or more if the majority needs it](../docs/architecture.md#catch-up-and-backfill). |
| Syncs | A write to the WAL of over 8 KB takes two syncs in a row, and an append waits for both. A smaller one takes one. |
| `restore` | It leaves [a gap in the positions](../docs/backups.md#positions-after-a-restore), up to about 1.8 × 10¹⁵, so store positions in 64 bits. |
| `member remove`, `member replace` | They refuse a silent member whose log the others may need. If its disk is gone, [add `--lost`](../docs/operations.md#a-host-is-lost). |
| Open files | With a hard limit under about 6,800, a node takes fewer than 4,096 connections, and warns at start. The systemd unit sets 65,536. |
| Followers | After a reboot, one reports a staleness of decades until it has reached a source. One no longer starts in a replica's data folder. |
| Logs | If nothing reads them, lines are dropped, and the replica works on. |

## What has changed for a service

| | |
|---|---|
| Exit codes | An append with `--id` that reaches nobody, is denied or finds the disks full exits with 6, since that ID may have been written earlier. The libraries likewise report an unknown outcome. The new code 11 means that a command failed after it had written something. |
| Sessions | `Session` has a new field, `mark`. Store it with the other two. |
| Server-sent events | An event's ID is no longer a bare position. Take the position from its data. |
| Subscriptions | A batch is delivered [whole](../docs/api.md#whole-requests). A raw gRPC subscriber must allow messages of 8 MiB. |
| Listings | A page can be empty and not the last. |
