# Following the manual of 0.4.0 as a stranger

The manual had just been rewritten, and two losses of `restore --succeed` ([1074](bugs/1074-a-successor-trusts-any-backup-file.md), [1075](bugs/1075-a-successor-omits-a-laggers-wal.md)) had just been fixed. A model
that knew etcd and had written none of this followed the manual, and tried to make a succession lose writes. It read only the README, `docs/` and `--help`, until a result needed explaining.

## Method

Each run had real processes with TLS, on the loopback of a network namespace of its own, on three overloaded cores. So no timing here means anything. Six writers each put a new key and overwrote a counter in one
request: over HTTP without an ID, with an ID, and as an etcd transaction. Afterwards we checked that every acknowledged key existed, had version 1 and had been sent by us, and that no counter was below its last
acknowledged value. The scripts were throwaway, and are not in the repository.

To be sure that a survivor had a write, we killed other replicas first, until every majority needed it. To keep it behind, we let it miss 30 to 180 MB and then limited its link to 8 to 200 Mbit/s with `tc`.

The builds were **A**, a development build from minutes before `bc66cf04`; **B**, `cargo install` of `bc66cf04`; and **C**, a development build with the fix of `515ccb51`.

## What failed

| run | result | outcome |
|---|---|---|
| The manual's row for a lost CA key, with a far-behind survivor (A, B) | `backup --stale` silently left out the survivor's WAL: **303 of 303 acknowledged writes were lost**, both times. `--succeed` in the same state kept 300 of 300. | Fixed as part of 1075. C kept 302 of 302 in two runs, and in a second control. |
| A stale backup of one lagging survivor, restored beside another that it could not reach (C) | The file's guesses were already applied, and the other survivor's older ones came on top: **six of six counters ended at an older acknowledged value.** Where the two could reach each other, the restore was refused. | Bug 1040. With its fix, this restore is refused. |
| Two such survivors, both named, with no backup (`cargo install` of `515ccb51`) | We had thought that naming both keeps the order, but had only tried that beside a newer backup. The author of succession saw the wider case by reading, and we confirmed it: six of six counters went back, in three runs of three. | Bug 1040. A development build with its fix kept the order in all three, and passed ten more runs of other cases on this page. |
| A random schedule, seed 9 (B) | One counter ended at write 196, after 285 was acknowledged. The data was deleted before we looked. | Not proven. See below. |
| A far-behind survivor with no backup (B) | About 480 writes that it had missed were gone, as they must be, but `restore` did not say that anything was missing. | The manual now says so. The command still does not. |
| `status` of a voter that copies the keys (A, B) | It said that nothing commits, while writes did. | [1069](bugs/1069-a-copying-voter-blames-the-disks.md), open |
| `--succeed` where the organisation signs each certificate (B) | "UnknownIssuer". The manual did not say that this needs the CA's key. | The manual |
| A survivor of release 0.3.0 (A) | Refused, with advice to add `--unverified` before the real reason. It works after a restart with the new release (B). | The manual |
| Verifying an archive after a change of CA (B) | The earlier files are called forged without the old `authority.pem`, which the runbook overwrites. | The manual |
| A rollback of a prefix with a purged key (B, C) | Refused whole, also with `--in-steps`. No page said so. | The manual |
| A guessed object upload, and a write under a guessed lock (A, B) | Both had been acknowledged, and are listed as not written. That follows from the rule on conditions, but no reader would see it. | The manual |

`quorumline lock` also once printed "the command was killed, because `lock` had been" when it had only lost its lock. The exit code was right.

### The counter that went back

Sixteen more runs of seed 9, with more diagnostics, did not repeat it. We feared that guesses were applied out of order, so 18 further runs compared the successor's log with the true one, key by key, with writes
waiting at the paused survivor. All 18 were identical, unacknowledged writes included. By the code, only a batch that no known slot covers goes last, and an acknowledged one was in a slot that the survivor voted for.

So the likeliest cause is a write that had timed out at the paused survivor and never committed. A direct test showed that effect at the first try: a put that its client gave up on, at a replica that
was cut off, replaces a later acknowledged put in the successor. The guarantees allow a write without an answer to land late, and `restore` lists it. But we cannot show that write 196 had no answer.

### Faults of our own

- The first run with a far-behind survivor lacked 1,491 writes that we thought archived. We had cut the replicas' history to 4 MB, so the archive had a hole, and the job waits about 45 s for a silent replica before it takes a new snapshot. Later runs waited for the archive.
- The first run of the membership runbooks lacked 34 writes. We had listed the keys while the load ran, and counted later acknowledgements. The same cluster had them all a moment later.
- The load stalled in three random runs, because our writers kept choosing a dead or paused replica.
- The first run sent request IDs in the body, where they are refused. One clone never started, because `vouch` rightly refused a copy of a running replica. A table of request IDs cannot be made small enough to forget any.

## What held

These lost nothing that a survivor or the backup had, applied nothing twice and took nothing foreign. Together with the table above, that is about 130 runs.

| survivors and inputs | builds |
|---|---|
| Current, paused through the loss, or paused during the restore (refused, then taken) | A, B |
| Restarted after the loss, with the archive ahead or behind | A, B |
| Far behind, replaying or copying, with up to 5,060 acknowledged writes in the WAL alone | A, B |
| Two of five that each voted for different writes, named in either order, beside a newer backup | A, B |
| Rejoining with an empty disk; fetching the older log, alone or beside another survivor | A, B, C |
| Deletes, a purge, conditions, changes of rights and a revoked certificate in the WAL alone | A, B |
| The other eleven random schedules of pauses, kills and thin links | B |
| Refused: 26 combinations of files, `etcdctl` snapshots, archives and survivors of other clusters, of a restored copy with the same CA, and of release 0.3.0 | A, B |
| Refused: a clone's files, archive and survivor, beside the original's | A, B |
| Refused: a replica of the first cluster after its successor was lost; a later twin successor's backup; an outdated stale backup; missing or cut files of an archive | B, C |
| An earlier twin successor's backup beside the later one's survivor: the survivor's data was taken | B |
| A backup of 0.3.0, before and after the upgrade and the raise | A, B |
| A failed restore leaves the survivors running; `--to` stops them and takes nothing from them | A |

Across a succession, with and without lost entries, etcd's watchers were told "compacted", holders of both kinds of lock were told to stop, and a waiter got the lock after 32 s. The follower, the proxy, the mirror and
the backup job carried on, also through a second succession. Reads of the past gave the right values at a replica, the follower and the proxy, and positions in the gap were refused.

These runbooks worked on B, with no acknowledged write lost: the README's commands and `dev --wan`; founding, rights, roles and revoking; an intermediate CA, signing requests and SPIFFE identities; a new CA; replacing,
adding, removing, rejoining and moving a replica, and moving a majority; followers, the proxy, mirrors and locks; the migration from etcd 3.4.16; the upgrade from 0.3.0, back, and up again; archives in a folder and in
SeaweedFS's S3; rollbacks; and three kinds of restore to a point, after which a later purge and later revocations still held. Only the README's examples, the organisation's certificates and the migration ran without our load.

The manual also lacked the proxy's commands with TLS, and the meaning of two columns of `status`.

## Installing

`cargo install --locked` worked from a fresh clone and from a git URL. The binary from git passed the rows for a lost CA key (300 of 300) and for a survivor that fetches the older log. `cargo xtask package --plain` gave
the three files. The unpacked Debian package's binary ran a cluster with TLS through a kill, and the wheel, in a new virtual environment, ran the example of its README against it. That README had one outdated link.

Not tried: packaging without `--plain`, the package's scripts and units, containers, Kubernetes, the Go and Rust clients, and encryption at rest.
