# The lab's disk: power loss in FUSE, slow syncs in seccomp

**The problem.** The lab must lose unsynced writes and slow down syncs under a binary that has no test hooks, and
the main benchmark runs on whatever does that, so its own cost lands in the number that matters most.

**Power loss** is a FUSE file system that writes through to a file of the host and keeps undo records until a sync
covers them. The other way round (hold writes in memory until the sync) would make every read merge two sources.
Half of all power losses drop everything unsynced, so that a missing sync shows quickly; the rest tear one write at a
sector, or keep a different prefix of the writes in each sector. Names are durable only after a sync of their folder.

**Slow syncs took three tries.** One thread synced a file in a loop with a 300 ms delay while another appended 10 KB to
the same file every 2 ms, which is what a checkpoint does to the thread that applies. One run each, on a shared machine:

| where the sync waits | a write's wait, p50 | p99 |
|---|---|---|
| In the FUSE handler | 600 ms | 600 ms |
| In the handler, in slices of 0.3 ms that end with `EINTR` | 5.9 ms | 6.7 ms |
| In a seccomp notification, before the system call begins | 0.24 ms | 0.39 ms |

The kernel holds the file's lock for as long as a FUSE sync is outstanding; ext4 does not. So the obvious way makes a
slow disk stall writes, and the lab would have blamed the replica. We guessed that slices would cut the wait to one
slice. They did not, most likely because the syncing thread takes the lock again before the woken writer runs, until the
kernel forces a handoff after 4 ms. That is still longer than the time between slots, and it relied on the program
repeating an interrupted sync. The seccomp gate needs no such thing, so both systems get the same disk. Its price is four
`unsafe` calls and about 0.1 ms on every sync.

**What it costs.** With seven disks each taking 24 KB and a sync every 2 ms, a write and its sync took 0.39 ms (p50) and
0.6 ms (p99). Syncs are not passed on to the host's device: seven replicas that stand for seven machines would queue
behind one another there. So the lab models a fast, steady disk, and every report says so.

**Does it catch a missing sync?** We built a replica whose WAL appends skip their sync. With one site, 150 appends a second
and one power loss, it gave 81 acknowledged positions to other entries; the normal build kept every promise. With five
sites all losing power twice (`scenarios/ci/power.toml`, three seeds) every run failed too, but in another way: the
cluster never served again and nothing could be read back. The normal build passed all three.

## A mount that outlived the lab

`nothing_is_left_behind_however_the_lab_is_stopped` failed once on a busy machine. With the lab held to one core, 2 of 24 SIGKILLs left a mount behind, and no SIGINT did.
We relied on FUSE's `auto_unmount`. As we understand its helper, it looks once, when its socket closes, and unmounts only if the connection is dead by then; a dying
process closes its files in no fixed order. The lab also could not wait for that helper on a clean exit. Each disk now has a watcher of our own, which unmounts without looking
when its pipe closes, and needs no root. In 100 SIGKILLs and 100 SIGINTs nothing was left.

## A slow disk without FUSE

The gate no longer comes only with a FUSE disk. [The lab at 50,000 a second](lab-at-fifty-thousand.md) has the reason and the gain.
