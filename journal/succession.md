# Succession

**The problem.** A tester (a model) lost four of seven disks and followed the manual. Writes were back in 12 s, but the result was another cluster. Every follower went on serving
the old routes, and had to be emptied, tier by tier. Every client had to be restarted.

Release 0.5.0 changed two things below: [what becomes of the guesses](open-keys.md), and that [a session is told](bugs/4101-a-session-went-back-untold.md) of its loss.

## The rules

*B* is the last position that the successor shares with the old log, and *F* its first own. As in any restore, *F* is the time in microseconds, and so above all that the old cluster used.

1. **A successor's name is the founder's, plus *F*.** The cluster ID is a hash of the founder's name alone. Peers compare the whole name.
2. **A successor does not check a session whose position lies in a gap before *F*,** and its own marks leave those gaps out.
3. **A follower uses only sources that know the same succession as it does.** Both ends show theirs when a pipeline opens. A follower that is shown a later one, signed, adopts it and starts its service again.
4. **A follower that has not passed the jump takes no barrier.** If its log differs, it sets the rest aside, and takes a snapshot.
5. **A replica that is shown a later succession, or dials one of its members, stops for good.**

## Why they are safe

| demand | because |
|---|---|
| A plain restore captures nobody | It draws a new name, and so a new ID. Rule 2 depends on the name, and not on the log, so a plain restore of a successor's backup forgives nothing either. |
| Only the authority can do it | The name is in peer certificates, and `init` cannot make one with a dot. A stolen key of an old member, or of a follower, has another name. The proof may be replayed by anyone, since it stays true. |
| No old replica joins | TLS wants the whole name. |
| No client goes back | Any answer of the successor raises a session to *F* − 1 or more. The old cluster is behind that, so it refuses reads and appends by the rules that it already had. |
| No follower goes back | It saves the proof. If that file is lost, a mirror that has passed the jump refuses a shorter log anyway, and one that has not has shown nobody anything new. |
| The later of two wins | Its *F* is higher, so the earlier one's positions lie in its gap, and not the other way round. |
| Two logs are never mixed | Rule 2 forgives only a lower bound. A position that names a state, in a query, a page or a subscription, is still refused in a gap. Marks outside the gaps are checked, so a clone's are refused. |
| A lock has one holder | A restore already ends all leases, and holds new ones back until the old holders must have stopped. That needs the old cluster to be stopped, which the operator states, `restore` checks at the survivors, and rule 5 then enforces where it can. |
| Staleness stays true | A superseded mirror passes no barrier, so it only ages. |

## Options

All were weighed on paper.

| how clients cross | verdict |
|---|---|
| A new ID, and a signed statement that each library checks before it resets its session | The plan at first. It needs signatures, a reset of six pieces of state and a new event, in three libraries, and does nothing for HTTP or for programs built on 0.3.0. |
| **The same ID, and the server forgives** | Chosen. Positions only rise, so nothing has to be reset. No library changed. The members' version is offset by *F* for the same reason. |

The price is that a session is not told that it has lost something, unless it subscribes, holds a lease or names a lost position in a condition. The issue asked for clients that carry on.

| where the proof lives | verdict |
|---|---|
| In the log | A new row and a new format, which each plain restore must strip again, and a signature that goes stale when the authority changes. |
| In a file beside the configuration | `member add` and `rejoin` would have to carry it. |
| **In the name** | Chosen. All that copies a certificate copies it, renewals keep it fresh, and an old replica sees it in a failed handshake. |

| how a follower crosses | verdict |
|---|---|
| Reset its checks in place | Proofs, the pending barrier, moves and calls in flight would each need a case. |
| Always take a snapshot | One path, but 240 sites would fetch everything from a cluster that has just started, also when they have lost nothing. |
| **Start the service again, and replace only a log that differs** | Chosen. A run has one succession, so a connection is judged once. The port stays open meanwhile. |

Lost entries go into a file of JSON lines. Hard links to the old store would have reused the code for damaged stores, but pin up to 10 GB at each site, in a form that nobody can read.

**Moves keep their own rule.** They share the jump, the gap and the end of leases. But `vouch` has no key to sign with, and a staging copy is exactly a vouched copy. Forgiving there would let it capture production's followers.

## What the survivors have

The first plan took the furthest survivor's `backup --stale`. That loses two kinds of acknowledged appends. A survivor that has kept running adds nothing that it has only voted for, although a lost replica may have
acknowledged it. And if the archive is a few slots ahead, the survivor's backup cannot be used at all. So a new call returns the commands that a replica holds beyond its store. `restore` applies those of all survivors to whichever base
reaches further, and request IDs drop what is there already. They are read before the survivors' positions, so a slot that is decided in between is in one of the two.

**The drill found the next gap.** At first it killed four replicas on loopback, where the survivors had everything, and lost nothing. With the survivors paused for a moment before that, four of seven runs lost a write that was in a
survivor's WAL. A replica that lags skips batches, and we took each lane only up to its first gap. Now we take what lies behind gaps too, although that can keep a write whose predecessor is lost. A batch does not say whether its first piece is
the end of a split command, and so a user's bytes. Saying so would change a format on the hot path. Such a piece therefore counts only if it carries a client identity that its service has already used, which no other service knows.

### Whole WALs

That still [lost writes](bugs/1075-a-successor-omits-a-laggers-wal.md), above all those that a far-behind voter had moved out of memory. Three cures were weighed on paper.

| option | verdict |
|---|---|
| The survivor reads its spilled ranges back, and lists commands as before | It misses what is retired but still on the disk. And lists of commands cannot be merged: one survivor may have the batch, and another the slot that orders it. |
| The survivor indexes its whole WAL, and sends each command with its slot | Two passes and an index in a replica that is in trouble already, and each slot is still only that survivor's upper bound |
| **The survivor sends its records as they are, and the command merges them** | Chosen. The replica filters one segment at a time. Survivors fill each other's gaps, even within a split command, and every known cut proves where a command begins. |

The price is that the command holds all those records in memory, each batch once. That is as much as a far-behind survivor's WAL.

Decided slots that follow the base without a gap could be replayed exactly, with their old positions. We do not, because a far-behind replica lacks the checksums from which epochs get their names, and
followers would take the result for a clone. So they are guesses too, and a chain of writes that each name the last one's position breaks after its first link. `restore` lists those as not written.

### The memory that guesses take

A WAL usually holds under 64 MiB. But a copying voter that the majority needs keeps every write since its catch-up began, and no setting limits that, only its disk. At 5,000 writes of 1 KB a second, it gains a gigabyte
in under four minutes. We made such a survivor among three replicas with default settings and a thin link, on a RAM disk, and read the peak resident memory. Each figure is from one run.

| its WAL | the replica before | the replica, in `backup --stale` | `restore --succeed` |
|---|---|---|---|
| 1,031 MiB, in 5,337 writes of 200 KB | 164 MiB | 2,501 MiB | 2,366 MiB |
| 251 MiB, in 1.8 million writes of 100 bytes | 149 MiB | 1,155 MiB | 942 MiB |

**A wrong guess:** that a succession costs a survivor nothing, since it streams its records. It also took a stale backup there, and the replica reached the same peaks. It now [asks for the store without guesses](bugs/1040-an-older-guess-overwrote-a-newer-one.md).

| for `backup --stale` | verdict |
|---|---|
| Stream the guesses into the draft | The order comes from the slots, and not from the WAL. So it needs an index and a second pass, which was too much to change just before a release. |
| A fixed limit | It would close the only way out for a cluster that has lost its authority. |
| Leave the guesses out beyond a limit, with `--partial` | That flag is given for the older log, and would silently lose acknowledged writes. |
| **Refuse beyond 256 MiB, say how much there is, and let the operator raise the limit** | Chosen. The replica then grows by about 1 GB at most, at these sizes of writes. |

With both changes, the first row's replica peaked at 515 MiB when it refused, and at 2,514 MiB with the limit raised. In a succession just after a restart, it went from 308 to 311 MiB.

The command has no limit. If it runs out of memory, nothing has changed at the survivors, and it can be repeated on a larger host.

## Whose data it is

[Any file could found a successor](bugs/1074-a-successor-trusts-any-backup-file.md), and so could a clone's archive or survivor.

| how to tell | verdict |
|---|---|
| What old files hold: the members' names and addresses | Staging often has the same, and a successor may have others |
| A name in the header or the manifest | Release 0.3.0 could not read the backups of a cluster that may still roll back to it |
| A signature | It guards against forgers, and the danger here is a mistake. It would also fail after a change of authority. |
| **A name after the final checksum** | Chosen. Earlier releases stop before it, and `etcdctl snapshot save` gets it too. |
| **Epochs, against the survivors** | Chosen as well. Only they tell a clone, and they let an old file be used. |

The rule is that every input must be a prefix of the one that is taken. Two cases needed more. A vouched copy of an idle cluster does have the survivor's log as a prefix, so survivors must
also be in the same history. And a backup from before an earlier succession may end among entries that were given up on purpose, so that is let pass.

**A wrong guess:** that an archive which is behind the survivors is harmless, since it is not used. The new test then founded a successor from a clone's survivor, beside the real archive. Replaying the archive only to
learn its last epoch would take 14 s for each GB, so each piece now states that epoch under its signature.

**What cannot be told.** A clone's backup passes if no survivor is named, or if the clone is of whole machines and every survivor's store ends before the two parted. An old file without a survivor is refused,
and there is no flag to insist: a plain restore still takes it.

## The archive

It goes on under the same ID, with a hole. Reading the planner for that showed a trap: a successor that was restored to Monday has a snapshot with Monday's time, after Tuesday's log. A restore to Tuesday would have taken it, and pruning would
have counted from it. A snapshot now counts only if nothing before it is later than the target.

## Measured

On a crowded host, with all on loopback. In the drill, every site had the new log about 3.5 s after the disks were lost, in the one run that was timed.
On two cores, `restore --succeed` took 14 s to found three members from an archive of 1.07 GB with 986,000 appends. Nothing was timed across regions, or with hundreds of followers.

## The issue, line by line

Each line was tried on real processes. *By hand* means a script with TLS, three replicas, a follower with a proxy behind it, SeaweedFS and etcd's own `etcdctl`, in three runs. *Tests* are those in the tree, run again.
All ran on three cores of a crowded host, in the `sim` profile.

| line | how | what we saw |
|---|---|---|
| The archive is at most 10 s behind at 5,000 a second | The lab's `steady`, three runs of 20 s | Holds: 2.8 to 3.3 s at the median, and 5.6 s at most. No hole. |
| It keeps up with 50,000 | Not run again | Shown [only with one replica](continuous-backup.md#measured), before pieces were compressed |
| It adds under 5% to the p99 | `steady`, without and with, three times each | Holds [on a quiet host](against-0.3.0.md#idling-and-beside-a-backup). [The first runs](continuous-backup.md#the-p99-again), at a load of 100 on 32 cores, showed nothing. |
| It resumes, reports holes, prunes, and two do no harm | Tests, one with S3 | Holds. After a succession the hole lasted 11 s more, in one run: a snapshot waits for as long as the last one took. |
| A restore to a point, and later purges and rights | Tests | Holds |
| A rollback of 100,000 keys in under 10 s | Three replicas with TLS, `--in-steps`, and the keys compared afterwards | Holds: 2.7, 2.7 and 3.3 s with values of 100 bytes, and 6.3 s with 1,000, in one run |
| Rollbacks from the log, of objects, dry and resumed | Tests | Holds |
| A succession from S3, with a survivor that is ahead | By hand | Holds. `restore` took 0.3 s, and the replicas, the follower and the proxy had the same keys. |
| The same with `--to` a time | By hand, twice | Holds, and the later keys were gone at all three. A write through the proxy passed 6.2 s after the start in one run, and met [985](bugs/985-a-proxy-turned-commands-away-after-a-succession.md) again in the other. |
| etcd's watchers are told that they are compacted | By hand, at a replica, the follower and the proxy | Holds after a short outage. After one of over 10 s, `etcdctl` had ended with "no leader" before, as it does at etcd. |
| etcd's locks | By hand | The holder got "session expired", and the waiter an error and not the lock. A new lock was granted 30.7 s after the start. Until then `etcdctl lock` fails with "request timed out", which does not say why. |
| Four of seven disks, two tiers and three languages | The drill's test | Holds |
| History that compacts itself | Its test on real processes | Writes go on. The rest of that line was not tried again. |
| `etcdctl snapshot save` | By hand, and a test | The file restores, and names its cluster. |
| A time outside the archive, another cluster's archive, a wrong key | By hand, at S3, with a wrong secret, bucket and prefix too | Each is refused, nothing is founded, and the survivor runs on. A wrong key was blamed on the survivor, which is fixed. |
| Release 0.3.0 restores what this one saves at cluster version 3 | By hand, on a cluster that 0.3.0 had founded: encrypted, plain, by 0.3.0's command, by `etcdctl`, and stale with a guess | Holds. Each restored cluster had all 352 acknowledged writes, and took a new one. 0.3.0 keeps a guess, but does not list it. |
| A full or read-only destination | By hand: a bucket, an archive's folder, and `--out` at three sizes | The same. One error was only "no storage space", and now names the folder. |
| Standbys | | Not built |

## What is left

- The simulator plays no succession. Only the Rust library's `Mirror` is tested across one.
- Standbys are not begun.
