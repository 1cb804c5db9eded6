# Continuous backup, and restores to a point

**The problem.** A tester (a model), acting as a new user, found that backups were do-it-yourself: a script, an admin's rights, the secret key on the backup host, the whole
retained log copied each time, and everything since the last run at risk. `restore` took no time.

## What the archive holds

| option | a restore to a point | after an interruption |
|---|---|---|
| Entries, as a follower gets them | Entries lack grants, renewals, streams' settings, compactions and request IDs. A second state machine would have to derive the rest, and track every later feature. | Resumes within the retained log, 2 GB |
| Entries, and the tables' changed rows at each piece's end | Exact at a piece's end. In between it needs the same second machine. | The same |
| The store's files, incrementally | Only at checkpoints, and compaction uploads cold values again | Always resumes |
| **Each slot's commands** | The shipped state machine replays them, one request at a time if need be. Each piece states its hash of results, so a replay that differs is caught. | Resumes within agreement's history, 96 MiB |

Only the last was built. Two paths that apply a slot are how logs fork, and a restore is the worst place to find that out. Commands also bring the request IDs, which a successor cluster will need.
The replica keeps nothing for a backup: it reads the slots that it holds for lagging peers anyway, so any replica can take over, and a slow backup pins nothing.

**The price is holes.** 96 MiB is 18 s at 5,000 appends a second, and 2 s at 50,000. A queue of 256 MiB covers an outage of the store, and a second process covers the death of the first.
Beyond that the times in between are lost, which is reported, and a snapshot follows. Having replicas spool commands to disk would close that, at the price of a third write of each value, a place in the disk budget, and one more file to purge.

## No index

An index needs one writer, or conditional puts. Instead each file's name has its range of positions, slots and times, and agreement's checksum at both ends. A listing then says where to resume, what can be restored and what has expired, without the secret key.
Two processes cut pieces at different slots, so the planner takes any piece that covers the next slot, and the replay compares checksums where they join. A random suffix keeps any file from being overwritten while a restore reads it in ranges.

Fourteen days are 400,000 pieces, and listing them would outlast the history. So names sort by position, and a start lists only from the last snapshot but one.

## Trust

The replica signs, with the peer key and the code that membership views already use. Signing in the backup process would have let a thief of its credentials forge. The process encrypts, since a caller could give a replica any public key.
The restorer must bring `authority.pem`. A copy in the bucket would be the forger's own.

Names are signed, but pruning cannot check that. A forged name of an old snapshot could make it delete the only real one. So a process prunes only after storing a snapshot itself, and never beyond that one.

## Later purges and revocations

Replaying two weeks of log to learn of them would make every restore as slow as the worst. So the replica sends the keys under `.rights/` and the table of purges as a small piece of their own, whenever those change, and before the log piece that has the change.
Each log piece's signature names the restrictions that it needs, so deleting those is noticed. The restore repeats them as ordinary requests by `root`, after the jump in positions, and erases the values before it copies the store to the members.
The table holds 4,096 purges, and the log may have several histories, so the restore [reads all of those pieces](restrictions-across-histories.md).

## The library

`object_store` gives S3 and folders one interface, with multipart uploads and synced renames. Its default features bring a second library of cryptography, and `url` brings ICU, whose macros changed `syn`'s features and so rebuilt every dependency.
So it runs on `ring`, and the lock file pins `idna_adapter` to 1.0.0, which that crate offers for builds without Unicode host names. Without keys the library asks the cloud's metadata address, so we refuse before that unless the operator has asked for it.

## Measured

All on four shared cores, while the host withheld about 40% of them, with values of 1.1 KB on average and an encrypted archive in memory.

| | small | large |
|---|---|---|
| Load | 5,000 appends a second, three replicas | 24,000 and 27,000 a second, all that one replica and the lab could do there |
| The archive's lag: median, and longest | 2.6 and 4.1 s; 2.3 and 4.0 s | 0.8 and 1.5 s; 0.9 and 1.3 s |
| The backup process | 10 µs an append, 86 MB | 6 to 7 µs an append, 81 MB |
| `backups` | 114 MB in 0.7 s | 417 MB in 2.2 s |
| `restore`, to one member | 2.2 s | 11.5 s, of which 6.8 were processor time |

Later, and before pieces were compressed, the backup had two cores of its own, and the replicas and the lab shared a crowded pool. Each run took 20 s, with the lag sampled ten times a second.

| appends a second that were committed | replicas | lag: median, and longest | the backup process |
|---|---|---|---|
| 4,994 of 5,000 | 3 | 3.0 and 5.2 s | 6.3 µs an append, 41 MB |
| 21,591 of 50,000 | 3 | 2.2 and 3.7 s | 5.3 µs, 83 MB |
| 46,145 and 49,920 of 50,000 | 1 | 1.5 and 2.7 s; 1.7 and 2.4 s | 4.7 and 4.9 µs, 81 MB |

No run left a hole.

**One target is not shown.** The effect on the p99 was lost in the host's noise: alternately without and with a backup, it was 4,548, 1,046, 1,130 and 1,625 ms. A replica took 73 and 83 µs an append without, and 79 and 78 with.

### The p99 again

The lab's `steady` ran for 20 s, alternately without and with an encrypted archive, on 13 cores that compilers and simulators used too. The host's load reached 100 on 32 cores.

| pair | p99 without | p99 with | a replica's µs an append, without and with | the lab was late at p99, without and with |
|---|--:|--:|---|---|
| 1 | 553 ms | 552 ms | 75 and 71 | 18 and 16 ms |
| 2 | 2,299 ms | 1,843 ms | 57 and 58 | 41 and 57 ms |
| 3 | 1,305 appends were refused, which broke the promise of progress | 648 ms | unknown and 67 | 2,685 and 28 ms |

No pair shows a cost, but the noise is far above 5%, so **the target is still not shown**. The backup process took 0.4 to 0.6 s of processor time in each run. It needs the same six runs on a quiet machine.

**Wrong guesses.** The first version let a restore to a point take a `--first-position` that the archive's later log had used, and held leases back only for the longest lease up to that point. Both rules were right for a single backup, which knows nothing of what came after it. Now the archive's end decides.
