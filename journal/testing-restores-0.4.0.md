# Testing 0.4.0's restores, moves, retention and migrations

A tester (a model) who wrote none of the fixes read them, and then followed the manual on real processes. Most runs had three replicas on loopback, without TLS. Each was played once, unless a number is given.

## What broke

| bug | found by |
|---|---|
| [290](bugs/290-object-watch-outlived-a-restore.md): `object watch` never ended | Running nine kinds of wait side by side, and listing those that were still alive |
| [291](bugs/291-a-survivors-backup-forgot-the-wait-for-leases.md): a survivor's backup lifted `--hold-leases` | Asking of each caller of `OldLeases::Kept` whether it means all that this says |
| [292](bugs/292-the-raise-returned-before-it-had-a-retention.md): the raise answered before the retention was chosen | Taking the manual's "after that, the line has no effect" at its word, with no pause |
| [293](bugs/293-over-http-a-restore-looked-like-an-outage.md): HTTP's error lacked `other_history` | `curl` |

291 and 292 were caused by this release's fixes. 290 and 293 are siblings that a fix had missed.

## What held

| tried | result |
|---|---|
| The command line's `watch`, `tail -f`, `lease keep-alive` and `lock`, and `etcdctl`'s `watch`, `lock`, `elect` and `lease keep-alive`. Each ran at the replicas, at a follower and at a follower of a prefix, across a restore, a clean move, a lossy move and a move to old folders. | No second holder or leader, and no watcher of etcd's API saw a lease's delete. After the lossy move, the next waiter got the native lock 30 s later. After the clean one, every holder kept its lock. |
| Linearizable reads and keep-alives in a tight loop, from before a lossy move's first start, with two or three folders vouched for | None showed the leased key or confirmed the lease. |
| One replica vouched for as a loss beside a running majority, and later a clean move | No lease ended. |
| A lossy move with 3,000 leases and 36,000 keys, and followers in two tiers | All ended, and every watcher was told "compacted". A *stale* read at a follower can show some leases ended and others not yet. |
| `--hold-leases 1h`, and then a restart, a clean move, a lossy move, or a restore of a new backup | Each still refused leases after 50 s. |
| Four restores within 2.5 s, of older and newer backups | Revisions rose, and had 13 digits. |
| An import from etcd with a lease of an hour, then a move and a restore | Both refused a loss until they got a flag. |
| Moves at version 3 beside release 0.3.0, with mixed flags and either release's `vouch`. Then the raise during the wait, a clean move and a lossy one. | The replicas agreed, and followers caught up. Revisions have 16 digits from the move at version 3 on, as the manual says. |
| Back to 0.3.0 after 0.4.0 had run and rebooted at version 3. A backup by 0.4.0 restored by 0.3.0, and that cluster's by 0.4.0. | All keys were there, but for the leased one after the last restore. |
| A repair, a `rejoin`, a restart and a restore, each with a line of 1 MiB in a cluster of 50 MB. A follower with 3 GB after `set-retention 1MiB`. | None trimmed. |
| `set-retention` with 0, 2⁶³ and 2⁶⁴ − 1, and a restore of a backup with 2⁶³ | 0 was refused, and the others worked. |
| A cluster that 0.1.0 founded and 0.3.0 ran at version 2, killed under load, with a lagging replica and two followers. `migrate` was killed after 2 to 20 ms, six times for each replica, and then repeated. The first majority had the lagging replica, or one without a store, or ran beside 0.3.0. | Every node had every acknowledged key (305 to 478 of them). Until then, `serve`, `follow`, `vouch` and `retire` refused, and changed no byte. |

## Seen, and left

- The deletes of a loss carry the log's last time, so `history` dates them before the restore. The manual now says so.
- A clean move fails etcd's waiting `lock` and `elect`, since their watches are compacted. The holders go on.
- A follower that had applied an entry which a move lost stopped serving, so the clients that had only its address went on waiting.

## Not tried

Go's `concurrency` package other than through `etcdctl`, consumers of streams other than in the conformance suite, small disks, wrong clocks, TLS, and an upgrade of 0.3.0 under load beyond the suite's own.
