# A volume that holds its own anchor

**Problem.** Such a volume takes its anchor back with it. Within one boot the *echo*, a copy in `/dev/shm`, showed the rollback, and a matching echo proved the folder. But a run by another user or in another container leaves that echo alone
([126](bugs/126-stale-echo-proved-an-old-volume.md)). Roll the volume back to before that run, and the stale echo proved it: the replica voted at once, even with `wait_for_all_voters`.

**The rule.** Such a start counts as a reboot, unless something outside the volume vouches that the last run was the one that wrote the echo. All options were weighed on paper.

| option | verdict |
|---|---|
| Refuse to start | Every machine with one disk, and every container with one volume, has such an anchor. |
| Never prove it | Safe and simplest. But on every machine with one disk, a bare majority would wait 7 s after any crash, and a lone replica 3.2 s after any restart. |
| A clean stop removes the echo | It misses a crash before the snapshot, and makes every orderly restart pay. |
| One echo for all users | It needs a file that any user may write, and misses containers. |
| The mount's ID alone | Copied files keep it, and so does `zfs rollback`. Before Linux 6.8 the ID is given out again. |
| **A seal on the note: its inode, its `ctime` and its mount** | Chosen (`setup/seal.rs`). |

**Why the seal works.** Every run replaces the note, `wal/last-start`, whoever runs it and wherever its echo goes. A rollback must bring the old note back. If it copies files, the note gets a new `ctime`, which no program can set. If it replaces blocks,
the file system must be unmounted first. We had called this incurable because "the volume and the echo are exactly as after an honest stop". That was true only of their bytes.

Where neither mark can be trusted, there is no seal and no proof. ZFS, btrfs and network file systems can go back while mounted. A volume on a kernel before 6.8 has no unique ID for its mount.

**The root file system needs no ID**, since only a reboot or a new container unmounts it. That matters, because systemd's `ProtectSystem` gives each start new mounts. With the ID alone, the shipped unit would have counted every restart on one disk as a reboot.

**Cost.** One `stat`, `statfs` and `statx` at each start, twice. The seal follows the record in the echo's padding, so no stored format has changed. The first start after the upgrade has no seal, and counts as a reboot.
The shipped manifests already keep the anchor on a volume of its own, and need none of this.

**What is left.** Such a start is now a restored machine, no better and no worse. The seal also misses a run on a *copy* of the volume that is swapped in by renaming a parent folder, and swapped out again, since nothing touched the original.
