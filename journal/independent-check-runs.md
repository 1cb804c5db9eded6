# Past runs of the independent check

[The results](../audit/RESULTS.md) have the verdict on the current code. This is every earlier run of [the check](../audit/README.md), failures included, with the newest verdict first. The numbers, such as B7, are those of [PROMISES.md](../audit/PROMISES.md) and [ADDITIONS.md](../audit/ADDITIONS.md).
A *world* is one cluster of real processes under one kind of fault. The *relay* is the check's own network: when it runs late for want of cores, it adds spikes of delay that no world asked for.

## Verdicts

### An early build of 0.4.0: a selection

**Thirteen worlds were played in full, and three failed.** The seed was 40917 and the profile `sim`, on four shared cores of a host whose load was 28 to 174.
A is commit `7c35d3ee`, and B is `90bf3ee9` with [one fix](bugs/340-an-emptied-replica-wrote-by-old-rules.md). [The journal](independent-check-0.4.0.md) has the other runs.

| world | build | result |
|---|---|---|
| `restore`, `histories` | A | Passed. |
| `power-loss-after-move`, `power-loss-after-backup` | A | No breach. Their run ended without a summary, when `large-restore` crashed. |
| `large-restore` | A | It first crashed, since it expected a restore to keep a long lease. It passed once rewritten for the new rule. |
| `moves`, `model-members`, `model-power`, `backup-keys-and-retire`, `upgrade-in-repair` | B | Passed. |
| `upgrade-live` | B | **Broke A32** three times. Each answer came from a node that still ran 0.3.0, and is that release's bug 224. The rule is unchanged. |
| `model-streams` | B | **Broke D30.** The follower of the whole log lagged, changed its source every few seconds, and answered no linearizable read 90 s after the faults. The host was overloaded. **Not traced.** The same seed passed once on a later build and a quieter host, which does not show the cause. |
| `model-purges` | B | **Broke D30** in the same way, **and A45** at both followers. No purged value was found, but neither was the control key, whose read is linearizable. **Not traced.** |
| `torn-disks`, without its episodes | B | No breach and no verdict. This only tried its restore and trimming. |

### Release 0.3.0: all worlds

**That run of [the check](../audit/README.md) failed.** All 89 [worlds](../audit/WORLDS.md) other than `soak` were played once on commit `bdf540a6`, with the fresh seed 58213 and the `sim` profile.
Of those, 76 passed and 13 failed. The upgrades began with the real release 0.2.0.

- No world found a lost append, a second order, a stale linearizable read or a request that was applied twice, within the faults that the promises cover.
- **In eleven worlds, queries of the past were answered as of a position within a request.**
- In one, deletes stalled.

Seven worlds ran at once on 18 cores, which were about 95% busy. The relay was over 50 ms late in 37 worlds. That can cause a stall, but never a wrong answer.
[Another entry](runs-for-0.3.0.md) has the other checks of that release.

### What failed in 0.3.0

The numbers are those of [PROMISES.md](../audit/PROMISES.md) and [ADDITIONS.md](../audit/ADDITIONS.md).

| world | promises | what happened | cause |
|---|---|---|---|
| `model-chains`, `-crashes`, `-disks`, `-members`, `-power`, `-purges` and `-streams`, `etcd-crashes`, `rolling-upgrade`, `upgrade-live` | A32 | A query without `is_next_page` showed a part of a request. In six of them, a query also named a position within a batch. | **Bugs of release 0.3.0**, which [the next has fixed](points-between-requests.md). |
| `etcd-disks` | A32 | Two queries named a position within a request. The keys were right for it. | One is an open bug. **The other is not settled**: it looks the same, but no probe showed that the replica lacked an entry. |
| `limit-small-disk-needed` | B7 | Deletes stalled while the majority needed a disk that is too small. | **A [known issue](../README.md#full-disks).** |
| `power-loss-after-move` | D9 | Six uses of a lease were refused after a move. | By our reading, the check's fault. The lease was granted before the move, so it is [held back](../docs/backups.md#leases-after-a-restore). But its answer came afterwards, and the rule takes it for a new one. The rule is unchanged. |

### Memory over time, before 0.2.0

`soak` was not played on 0.3.0. It ran twice on builds from just before 0.2.0, never for a full hour, at about 350 appends a second with 64 MB retained. The table has the range over the three replicas that were never restarted, of each one's median resident memory in MiB.

| commit | minutes | 2nd eighth | 4th | 6th | 8th | highest sample |
|---|--:|--:|--:|--:|--:|--:|
| `5158cc2b` | 31 | 326–395 | 418–456 | 425–491 | 389–498 | 541 |
| `0276e646` | 26 | 274–336 | 355–416 | 406–454 | 419–501 | 535 |

**The first run broke A57**: two of the three grew by 16% and 21% from the second quarter to the last. The second was too short for that rule, and looks alike.
The growth slows near 512 MiB, where a replica [begins to return unused pages](../docs/operations.md#memory). So it may be no leak, but these runs cannot tell. The followers stayed under 260 MiB.
Disk use grew steadily to 400 MiB, mostly as kept history, since the load compacts only the oldest fifth of that.

The first run had 467 faults and no wrong answer. It broke B7, B11 and D30 in its last two minutes, when the load average passed 600, and that ended it early.
The second had 384 faults and no wrong answer. It broke B13 once, with no acknowledgement for 11 s on an overloaded machine. That is not traced.

### A build from shortly before `1708fb1c`

**FAIL: five worlds that query the past were played, and each met an open bug. One more wrong position is not settled.**

A second reader (a model) found that two changes to the check hid those bugs. `4bdb9f69` excused 268, and took any slow or failed probe as proof that a node lacked an entry.
`c75b2f61` sent `is_next_page` with every query by position, so none could meet 224 and 245.
A third of those queries now leave the flag out, and all do before a raise. Each bug has [a rule of its own](../audit/README.md), which fails the world.
A developer who had read the implementation wrote these two rules and played these worlds, with the seed 1, so neither is independent.

| world | breaches of `A32/224+245` | of `A32/268` |
|---|--:|--:|
| `model-streams` | 7 | 10 |
| `upgrade-live` | 6 | 1 |
| `model-short` | 1 | 0 |
| `etcd-crashes` | 0 | 1 |
| `model-disks` | 0 | 1 |

**With the seed 2, `model-streams` also broke A32 itself, once.** Seconds after `chaos`, the follower of the whole log named a batch's first position, 30507, in place of its last, 30511. The keys were right.
The query had the form of a next page and no flag. Probably the follower lacked that batch after a snapshot, but no probe showed that, so the rules were not widened.

`short` and `torn-short` passed seven times of seven with CI's arguments. They send no query by position.
To see that the rules are narrow, each of the 1,972 answers by position in `model-streams` was moved to just before the position asked for, and to just after the right one. All counted against A32 itself.
So did all 141 with the flag false that were moved back into their request, at a replica that was not seen to lack an entry.

### `6c852e8b`

**FAIL: a replica went on after a failed sync, queries in five worlds named a wrong position, and four worlds stalled or were slow. No world lost data or showed wrong keys.**
All 89 worlds but `soak` were played with the `checked` profile, four at once on ten cores that were about 95% busy. Ten had the seed 60412, and the rest a fresh one, 24553.
At the first try 75 passed and 14 failed. The replays tell load from bugs, and cancel no failure.

| world | breach | cause |
|---|---|---|
| `io-errors` | D28: a replica went on after a sync of `store/` got `EDQUOT`. | **A bug.** The probe of [412](bugs/412-hung-disks.md) ignored a sync that failed for lack of space. |
| `limit-small-disk-needed` | B7: deletes stalled for 40 s. | A known issue (601). |
| `torn-disks` | D26: three emptied replicas were whole after 63 to 66 s, where the limit is 60. | **Not settled.** They waited for three backfills, which kept to 0.5 MB/s after their thin links were mended. On less busy cores those took 13 s, and a replay passed. |
| `guarded-locks` | B15: a p99 of 1.501 s, where the limit is 1.5. | **Not settled.** All sites' commits paused once for 1.5 s, while linearizable reads went on. We suspect the one real disk that holds all anchors, whose syncs the check now times. A replay passed. |
| `peak` | B17: a p99 of 36 s during a catch-up. No replica showed 66,298 of the entries, so those are unchecked. | The relay was 6.7 s late. Alone, that p99 was 0.45 s, and the world passed. |
| `large-restore` | D45: an old lease's renewal was refused. | The check did not know that this release holds it back. Corrected, it passed. |
| `model-crashes`, `-disks`, `-purges`, `-streams` and `-short`, both of etcd, `upgrade-live` | A32: a query got another position of a request than the check expected. | At first the check did not know that such a position now stands for the whole request. Once it did, **five worlds showed a bug, [268](bugs/268-a-read-names-a-position-within-a-batch.md)**. They passed later only because `4bdb9f69` excused it, which was wrong. On the way `upgrade-live` failed again, and `etcd-crashes` once had no verdict, since a forgery passed. |

### `0276e646`

**FAIL: a query by time gave a wrong answer, and five worlds stalled or were too slow.** Only 50 of 88 worlds were played, with the seed 60412, at a load average of 80 to 700 on 32 cores. Of those, 42 passed.

| world | promises | what happened | cause |
|---|---|---|---|
| `model-streams` | A42 | A follower answered a query by time as of position 1, where 298 was right. So keys that had existed looked absent. | **A bug.** With the fix, this seed and a fresh one passed. That is weak evidence, since the bug does not show in every run. |
| `jitter` | B12 | With up to 263 ms of random delay on each packet, the p99 was 12.8 s. The limit is 10. | **A [known issue](../README.md#known-issues).** It has reached 46 s with no overload, on release 0.1.0. |
| `reboots` | A15 | After a reboot, an interrupted start and `mv` of its folder, a replica took itself for moved. It fetched its data again. | **A known issue.** Nothing was lost. |
| `torn-disks` | D43, D26, D20 | Two new members had fetched only 27% of the old log after two minutes, over links of 1 MiB/s. So the founder's removal stayed refused. | **Not settled**, and seen once before. The check then destroyed the founder anyway and stopped waiting for answers, so it also reported missing entries. |
| `crashes` | B7, B11, B13 | Nothing was acknowledged for 21 s, after six replicas were killed and three of them returned. All four that ran were behind. | **Not settled.** The relay was 98 ms late. |
| `peak` | B7, B16, B17 | At 5,000 appends a second, the p99 during a catch-up was 62 s, and one replica was not ready after 90 s. | **Not settled.** The relay was 361 ms late. On `a70d0df7`, with it 20 ms late, that p99 was 0.4 s. |
| `model-crashes` | D30 | A follower was still behind 90 s after the faults had ended. The world was then stopped to free the machine. | **Not settled.** A second start passed, which does not undo the failure. |
| `tools` | D63 | The README's `quorumline dev` found its port in use. | The check's fault: it had already started that command. It no longer does, but the world was not played again. |

### `a70d0df7` to `5158cc2b`

**FAIL: a revoked key got in, a follower gave the revision 0 for an entry that it had, and three worlds stalled with no sign of overload. No world lost data.**
All worlds but `symmetric`, `volumes` and `torn-short` were played, nearly all on the seeds 40117 to 40121. The load average was 90 to 280. These are all the breaches:

| world | what broke | why |
|---|---|---|
| `revocation` | A37: a replica that returned on an empty or old disk answered a revoked key, three times of four. | It served before it had read the list again. Fixed, and passed twice since. |
| `model-streams` | A32: a follower gave the revision 0 for an entry that it still had. | Its source had trimmed there. It did not recur in three runs after a fix. |
| `jitter` | B7, B12, B13: a p99 of 26 to 46 s, in three of five runs of one seed. | Open. The first guess, a regression, was wrong: release 0.1.0 fails too, and so does a run with the old relay. |
| `reboots` | B13: no commit for 10.4 s, of which 7 are the wait after a reboot. | The rest waited for voters that had answered and then died. It did not recur in one run after a fix. |
| `limit-small-disk-needed` | B7: deletes stalled for 40 s. | A known issue. |
| `peak`, `model-power` | Stalls. Both passed in a replay. | [Probably the check's relay, and its disks](independent-check-relay.md). |
| `upgrade`, `revocation`, `refills`, a soak of ten minutes | D30; D17 and D20; D20; D7. | [The rules were wrong](independent-check-relay.md#rules-that-changed). |
| `histories`, `rolling-upgrade`, `guarded-locks`, `upgrade`, `upgrade-in-repair`, `power-loss`, `power-loss-after-move`, `disks`, `crashes`, `chaos` | B7, B11, B13, D12, D30, D31, D41: stalls. | Programs at real-time priority had taken the cores, during or just before each. The check itself froze for up to 18 s. Each passed later, which cancels no failure. |

A first start on `0276e646`, with the seed 60311, was stopped after one world, because six worlds together got only 3.5 cores.

### `1753a5f6`, `edb00a96` and `2fd3561b`

**FAIL: nine worlds stalled on a starved machine, a replica briefly claimed a lag of 0 that was false, and two upgraded followers' logs could not be read back. No world lost data, or showed a wrong key, value, revision or time.**
Someone who had not seen the code played 25 of the 87 worlds. **Only four ran at `2fd3561b`**, the last of these commits: `etcd-crashes`, `limit-old-volume` and `model-purges`, which passed, and `upgrade`.
`peak`, `torn-disks` and seven of the ten limits were not played to their end. The load average was 120 to 600 on 32 cores, except in the last three worlds.

| world | commit | relay late, ms | what broke | why |
|---|---|--:|---|---|
| `upgrade` | `2fd3561b` | 5 | D30: in the end, neither follower gave a page of its log from the oldest position for a minute. | **Not settled.** A migrated follower [may answer that read with `TRIMMED`](../docs/data-model.md#data-from-earlier-releases), and the check would then repeat it until its time is up. The record does not say whether they did, or were silent. |
| `reboots` | `1753a5f6` | 444 | A25: 3 s after a restart, a replica twice told a subscriber that its lag was 0. It lacked entries that were acknowledged 20 s before. | **Open.** The rule allows 5 s of such claims, and counted from one that the replica's previous process had made. |
| same | | | B7, B13, A15: ten stalls, one of 39 s, and a replica that still caught up after 90 s. | See below. |
| `shared-wires` | `1753a5f6` | 1,502 | B7, B13, D30: only 606 entries were committed in five minutes. It began before any fault. | See below. |
| `revocation` | `1753a5f6` | 865 | B7, B13, D26: commits crawled for 150 s. A37: two replicas that were not yet repaired let no rightful key in. | See below. |
| `limit-small-disk-needed`, `limit-small-disk-and-rejoin` | `1753a5f6` | 19,190; 1,918 | B7, D30, D38, and in the second B11 and B13: no delete went through, and three replicas never became ready. | See below. The first is also a [known issue](../README.md#known-issues). |
| `upgrade`, `upgrade-in-repair`, `upgrade-old-copy` | `edb00a96` | 198; 154; 91 | B13 for 13 to 24 s, and in the first two B7. A26 in the first: a follower fell 60 s behind. | See below. With the same seed on a quiet machine, `upgrade` did not stall at `2fd3561b`. |
| `model-streams` | `1753a5f6` | 124 | B13: after `chaos`, five intact members of eight took 12 s to commit again. | See below. |

**The stalls are not settled.** Each came with a relay at least 91 ms late, and none in a world whose relay was under 90. Replicas mostly still answered local reads within milliseconds, so they were not simply without cores.
That fits [spikes of delay](bugs/spikes-of-delay.md) from the starved relay, which the brief asks the cluster to bear. Only `upgrade` was replayed, and a replay cancels no failure.

**The three wrong answers of the last verdict did not recur.** With the same seed, 217,851 checks found no entry's time more than 20 ms early, and no revision was too low.
A35 now binds followers too, and asks every node just after each compaction. None gave a compacted revision.

These breaches were the check's own:

| rule | what it objected to | what changed |
|---|---|---|
| A32 | Queries of a trimmed position had the revision 0. | `txn.proto` and `history.md` say that 0 means unknown, and no log has that revision. The rule allows it only for a query of the past, and objects if the node gives that entry just before and after. `model-purges` passed so. |
| A49 | The previous values in etcd's events, where a native transaction wrote one key twice. | The new rule now expects what etcd's source does. etcd cannot delete, create and delete a key in one revision. Here the second delete has no previous value, and the rule allows that. Judged again, the three records pass. |
| A39, A40 | Commands failed, and a source started again. | The new world had called before the ports were open, and so killed a copy before it had started. It now waits, and passed. |
| D62 | A follower without TLS has no metrics of its certificate. | The probe now asks a follower with TLS. **It has not been played since.** |

### `dd8998aa` and `c156a39f`

**FAIL: entries' times can be seconds too early, a read of the past can name too low a revision, a follower's log once could not be read, and two worlds stalled on a crowded machine. No world lost data, or showed a wrong key or value.**
Someone who had not seen the code played 42 of the 75 worlds on fresh seeds, with 1,283,959 appends, and 36 passed. **Only three of them ran at `c156a39f`**, which adds history, streams, purges and changes to the flow:
`short`, which passed, `model-streams` and `model-purges`. No upgrade world, no limit, `peak`, `shared-wires` or the full audit was played. The binaries had the `checked` profile, and the load average was mostly 100 to 330 on 32 cores.

| world | commit | relay late, ms | what broke | why |
|---|---|--:|---|---|
| `model-streams`, `model-purges` | `c156a39f` | 3,234; 39 | A29: 5,316 and 2,304 entries had a time more than 20 ms before they were sent, by up to 5.4 and **9.8 s**. Times never fell. | **Open.** Appends were queueing. A read or a rollback by time can therefore include writes that were sent after that time. |
| same | | | A32: 41 and 5 queries of the past had too low a revision, by up to 404, or a position within a request. Their keys and values were right. | **Open.** Most asked for a stream's keys where the log had been trimmed. Four were at the follower of a prefix. |
| `model-streams` | `c156a39f` | 3,234 | B7 10,499 times, B13 for up to 38 s, D30, D41, and A34 for one lease that was half a minute late. It began before any fault. | **Not settled.** The relay starved, with a load average of 210. |
| `model-purges` | `c156a39f` | 39 | B7: four appends waited over 20 s, one of them 24, after three had failed and the other four had restarted. That also spoiled B7's forgery. | **Not settled.** The load average was about 200. |
| `model-streams`, replayed | `c156a39f` | 7 | A32 again, 72 times. D30: in the end, the follower of `k/` gave no page of its log from the oldest position for a minute. | The load average was 20 to 70. The stalls and early times did not recur, which cancels no failure. **D30 is not settled**: the record does not say whether the follower refused or was silent. |
| `model-members` | `dd8998aa` | 27 | A29: one time was 36 ms early, in a star. | As above. |
| `model-members`, `model-disks` | `dd8998aa` | 27; 71 | A28: a batch that only deletes an absent key raises the revision. A32: 13 answers named another position or revision at which the keys were the same. | The manual now says the first. Both rules were new, and now allow these cases. Judged again, the records break only A29, as above. |
| `tools` | `dd8998aa` | 82 | D62: two metrics that the alerts name were missing. | The check asks a replica for them, and only a follower has them. **The probe is unchanged, so `tools` still fails**, and nobody asked a follower. |

`revocation` broke nothing and had no verdict, because the forgery for quotas mistook a write of rights for a quota. That is fixed, and the world was not played again.
A28 to A37 and A42 to A45 each objected to a doctored record, but for A37's rule on peer keys, which was added after that world had run.

### `b762247a`

**FAIL: one stall of 10.2 s, where the limit is 10. No world lost data or gave a wrong answer.** Someone who had not seen the code played 14 of the 66 worlds on the fresh seed 15031, with 599,516 appends, and 13 passed.
They were `peak`, `shared-wires`, `old-volumes`, `founded-twice`, `restored-machines`, `reboots`, `moves`, `removed-members`, `guarded-locks`, `upgrade`, `upgrade-old-copy`, `upgrade-old-volume`, `limit-old-volume` and `limit-copy-volumes-attached`.
There was no time for the others, or for the full audit. The binary had the `sim` profile. Nothing was replayed.

| world | relay late, ms | what broke | why |
|---|--:|---|---|
| `reboots` | 13 | B13: nothing was acknowledged for 10.2 s while a majority was running. | All seven had rebooted, the majority changed twice in the first second, and three then stayed down. The last four took 9.3 s, of which 7 are the [wait after a reboot](../docs/operations.md#after-a-reboot). |

Two more faults were found by hand on three replicas, and are open at this commit. Neither has a world.

- **The sources of a move can come back, and an acknowledged append is then gone.** Stop all replicas, copy their folders to new paths on the same hosts, `vouch`, start them there, and append.
  Then start them at the old paths: they serve the old value to a linearizable read. The documents do say to delete the sources, but each host has the newer anchor and could have noticed.
- **Two followers cannot share a host's folder of anchors if their containers use the same data path.** The second exits with "another process is using". Give each a folder or a path of its own.

Two that the new worlds found have been fixed. An old copy of a 0.1.0 folder forked the log if 0.2.0 was the first to start it (`f8a39500`). And four processes that were no quorum told subscribers that their lag was 0 (`6f21f036`).

### `a6c5ebe`

**FAIL: two known issues, a slow catch-up and, in the audit, a backfill that did not end. The causes of the last two are not settled.** Someone who had not seen the code played all 49 worlds on the fresh seed 31558: 1,639,965 appends, on twelve cores that only the audit shared. 46 passed.
**Only a volume that was rolled back lost data or gave a wrong answer.** [The audit](independent-check-early-runs.md#the-audit) passed once. Its second run had [a new breach of progress](independent-check-early-runs.md#the-audit), and was stopped for lack of time before its record was judged. Nothing was replayed. These are all the breaches:

| world | relay late, ms | what broke | why |
|---|--:|---|---|
| `limit-old-volume` | 8 | B1 to B3: 2,548 acknowledgements were not in the final log, which forked. The three replicas that differed from the majority stopped. | [Known](../README.md#known-issues): `a_snapshot_that_meets_no_witness_does_not_vote` |
| `limit-small-disk-needed` | 42 | B7: deletes stalled for 40 s. | Known: `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` |
| `peak` | 11 | B17: the others' p99 during a catch-up was 1.83 s, where the limit is 1.5. When the site returned from its cut with its backlog, the median rose from 0.2 to 1.0 s, and was back within about 6 s. | **Not settled, and no test shows it.** The audit ran on the same cores, which may have been too few. [Seed 61021](independent-check-early-runs.md) had the same shape, and alone `d4c6884` came to 1.16 and 1.41 s. No replica restarts in this world. |

Since `f468917`, a replica that starts behind withholds reads and readiness until its store is checked. No rule found a refused read or late readiness after a restart, but the rules allow seconds for both, and that wait was not measured.

### `f468917`

**FAIL, with one new bug: a replica with a full disk can refuse stale reads.** Another person who had not seen the code played all 49 worlds on the fresh seed 97469: 1,618,137 appends, on twelve cores of their own. 45 passed.
**Only a volume that was rolled back lost data or gave a wrong answer.** [The audit](independent-check-early-runs.md#the-audit) passed twice of twice. These are all the breaches:

| world | relay late, ms | what broke | why |
|---|--:|---|---|
| `limit-old-volume` | 7 | B1 to B3: 1,641 acknowledgements were not in the final log, which forked. The three replicas that differed from the majority stopped. | [Known](../README.md#known-issues): `a_snapshot_that_meets_no_witness_does_not_vote` |
| `limit-small-disk-needed` | 39 | B7: deletes stalled for 40 s. | Known: `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` |
| `crashes` | 20 | D12: 2,304 appends waited over 20 s, all at one leaf of a star of four. The leaf was copying the state, and so was the centre, for 21 s. The others answered appends meanwhile, and the leaf did as soon as the centre had ended. | Known: `a_replica_that_hears_only_one_that_copies_answers_its_own_appends` |
| `full-disks` | 31 | D38: another program took all the space of three disks. One of those replicas deleted its store to make room for a copy, and **answered no stale read for 8.5 s**, until the space was given back. | **New.** It logged that "no read is answered until it has caught up". It ended three copies and got its vote back in that time, but fell behind again after each. |

The last is not the check's fault, since the load's own reads show the same gap. Nor did the latest fixes bring it. The seed was replayed once with `f468917` and once with `d4c6884`: in both, all three replicas deleted their stores twice,
and went up to 6.1 and 4.7 s without answering a stale read. Both replays passed, because the rule asks only at the end of the fault, and waits 5 s. How long the refusals can last on a disk that stays full was not tried.
It is now a [known issue](../README.md#full-disks): `a_crowded_replica_that_the_majority_does_not_need_goes_on_answering_stale_reads`.

### `d4c6884`

**FAIL, and no new bug.** Someone who had not seen the code played all 49 worlds on two fresh seeds, and twelve on a third: 3,761,277 appends, on twelve cores of their own. Of those 110, 103 passed.
**Only a volume that was rolled back lost data or gave a wrong answer.** [The audit](../audit/WORLDS.md#torn-disks) passed twice of twice. These are all the breaches:

| world | seed | relay late, ms | what broke | why |
|---|--:|--:|---|---|
| `limit-old-volume` | 89136, 89237 | 7, 6 | B1 to B3: 2,417 and 1,200 acknowledgements were not in the final log, which forked. The replicas that differed exited with 65. | [Known](../README.md#known-issues): `a_snapshot_that_meets_no_witness_does_not_vote` |
| `limit-small-disk-needed` | 89136, 89237 | 48, 21 | B7: deletes stalled for 40 s. | Known: `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` |
| `shared-wires` | 89136 | 417 | B7, B13: after one site was cut off for 8 s, commits dwindled to about one a second or fewer, and **stayed so for six minutes, until the load ended.** | Known by its shape, as [spikes of delay](bugs/spikes-of-delay.md), but the longest so far was 35 s. The clients' retries, over 10,000 a second, share a process with the relay, so the stall and the spikes may have fed each other. With cores to spare the seed passed. |
| `peak` | 89136 | 10,991 | B7, B13, B14, B17: the p99 was 36 s, and 60 s during the catch-up. | The check's fault: beside three other worlds its relay starved, and replicas lost their links. Alone, the seed passed. |
| `tools` | 89237 | 7 | D62: a replica did not answer `/livez`. | The check's fault: it asked some milliseconds after the start, before the port was open. [It now waits](relaxed-tests.md#the-check-of-the-promises). |

The replays tell load from bugs, and cancel no failure. One more run, by a developer and so **not independent**, had seed 63000 and 19 worlds. In `shared-wires` it broke B7 67 times, with the relay at most 12 ms late:
that seed had shown the known refusals after a short fault or overload before.

## Every promise

On real processes at `a6c5ebe`, in the runs above. "Kept" means as far as the rules go.

| verdict | promises |
|---|---|
| **Broken** | B1 B2 B3 by a rolled-back volume. B7 by a small disk. B17 by a p99 of 1.83 s during a catch-up, perhaps for want of cores. |
| Kept on this seed, but not fixed | B13, which shared wires broke with B7 at `d4c6884`. D12 and D38, which broke at `f468917`. Those known issues are open. |
| Kept | B4, though a rolled-back volume has broken it at earlier commits. B5 B6 B8 to B11, B15, D1 to D10, D13 to D18, D20 to D23, D25 D26 D28 D30, D33 to D37, D40 to D42, D45 to D49, D51 D54 D55 D57 D62 D63, A1 |
| Kept, in part | B12 for jitter and drifting delay, at a light load. B14 at the full rate for about a minute. D58 at the full rate, with 64 MB retained. B16 scaled down. D19 for heartbeats, not pacing. D24 and D59 to D61 through the CLI, so in Rust only. D29 but for unknown formats. D31 for the exit code. D32 for staying stopped. D39 for the cluster's bytes. D56 for TCP connections. |
| Kept in the audit, in part | D11 for `BUSY` and its time to retry, not equal shares. D27 for damage that is found at a start or a read. D43. D50, D52 and D53 for the forbidden calls that it tries. |
| **No verdict** | D44: no caller can put a garbled command into a slot. The documents name the project's own `a_garbled_command_is_skipped_and_changes_nothing`. |

B12 and B16 at their full scale have only [the lab's runs](runs-up-to-0.2.0.md) of earlier commits.

## Every run

Oldest first; add a row for each new run. [The early runs](independent-check-early-runs.md) says what broke in those before `d4c6884`, and has the audit's runs of that time.

| commit | seed | worlds | verdict |
|---|--:|---|---|
| `4bda1e4` | 48113 | The first 19, in four parallel runs: 1,065,817 appends | **FAIL**: B1 B2 B3 B4 B5 B7 B13 B16 D5 D6 D8 D13 D17 D18 D30 D35 D36 D38 D47 D48 |
| `4bda1e4` | 48114 | Ten new ones, as first written | **FAIL**: B1 B3 B8 D9 D20 D21 D26 A1 |
| `4bda1e4` | 48115 | `rejoins-then-failures`, `copier-is-needed`, on smaller disks | **FAIL**: B8 |
| `4bda1e4` | 48116 | Those two with more bytes, `wipe-each`, `jitter`, `limit-old-volume`, `limit-copy-volumes-attached` | **FAIL**: B1 B2 B3 B4 B7 B8 B11 B12 B16 D30 |
| `4bda1e4` | 48117 | `broken-uploads`, with volleys | **FAIL**: B8 D2 D6 |
| `4bda1e4` | 48118 | `volumes`, `copier-is-needed` | **FAIL**: B8 D26 |
| `4bda1e4` | 48119 | `wipe-each`, and `jitter` at a lighter load | **FAIL**: B7 B8 B12 B13 D30 |
| `4bda1e4` | 48121 | `limit-copy-beside-stopped`, with a stand-in for `vouch` | **FAIL**: B1 B2 B3 B4 |
| `4bda1e4` | 48122 | `wipe-each`, with wider downlinks | **FAIL**: B1 B8 D30 |
| `35937d8`, a debug build | 48120 | `restore`, `broken-uploads` | **FAIL**: B8, for split batches only. No upload was written in part, and no position was used again. |
| `48853b4`, a debug build | 48123 | `limit-copy-beside-stopped`, and three other limits that were cut short | **FAIL**: B7 B8 B11 D34, with the relay 868 ms late. The vouched copy ran, and nothing forked or was lost. The copies exited with 65, but too late for the world to wipe them. |
| `48853b4`, a debug build | 48124 | `limit-copy-volumes-attached` | **FAIL**: B1 B2 B3 B4. Three vouched volumes of a staging copy, attached as they are, and a replica that was down still replace the log. |
| `4bda1e4` | 59201 | `batches`, once the check knew of pieces | **FAIL**: B8 |
| `ed5c479` | 59202 | `chaos`, `disks`, `volumes`; five more were stopped | **FAIL**: B7 B11 B13 D26 D30 D34. The five worlds had under four cores in all, and the relay ran up to 2.2 s late. |
| `ed5c479` | 59203 | The eight limits of old disks, copies and followers; `batches`, `broken-uploads`, `reads-after-rejoin`, `restore` | **FAIL**: B1 B2 B3 B4 B7 B11 B13 D26 D30 D34 |
| `ed5c479` | 59203 | `whole-log`, `chaos`; five more were stopped | **FAIL**: B7 B11 B13 D26 D30. An experiment at real-time priority had taken their cores, and the relay ran up to 15 s late. |
| `fb9d546` | 59204 | Twelve, of which nine were clean | **FAIL**: B7 B11 B13 D12 D30 D41 |
| `c340e7c` | 59205 | 26, of which 20 passed: 870,605 appends | **FAIL**: B1 B2 B3 B4 B7 B12 B13 D26 |
| `f0e09e4` | 61000 | The first 34, of which 22 passed: 1,613,347 appends | **FAIL**: B1 B2 B3 B4 B7 B12 B13 D26 D30 D35 D41 |
| `f0e09e4` | 61000 | `refused-writes` | **FAIL**: D36 D38 |
| `4bda1e4` | 61000 | `tools`, as first written | **FAIL**: B8, for split batches. One of its small clusters was asked before it had started. |
| `f0e09e4` | 61010 | `power-loss`, before it synced the new folders | Stopped, since all seven had set their data aside. |
| `f0e09e4` | 61010 | `power-loss-after-founding`, `power-loss-after-move`; `certificates`, `large-restore`, `slow-everything`, `tools` | **FAIL**: B7 B11 D30, in the first two. The whole log was lost, which the rule for B1 cannot see when no replica answers. |
| `f0e09e4` | 61011 | `power-loss`, with followers; `io-errors`, `read-errors-everywhere`, `stalled-disks` | **FAIL**: D30 D62 |
| `f0e09e4` | 61012 | `long-symmetric`, `power-loss` | PASS |
| `f0e09e4` | 61013 | `follower-disks`, `power-loss-after-backup` | PASS |
| `f0e09e4` | 61020, 59205 | `shared-wires` with each, and `crashes` with the second, at real-time priority | PASS |
| `f0e09e4` | 61000 | `shared-wires`, `crashes`, at real-time priority | **FAIL**: B7 D12 |
| `f0e09e4` | 61021 | `whole-log`, `disks`, `peak`, at real-time priority | **FAIL**: B7 B11 B17 |
| `96c950a`, a debug build | 1 | `power-loss-after-founding`, `-move` and `-backup`; `refused-writes`, `stalled-disks`: 57,360 appends | PASS |
| A debug build with the fix of `f884919b` | 1 | The three `power-loss-after-…` | PASS |
| `e9ebd197` | 62000 | 11 with a starved relay, of which 3 passed: 707,189 appends | **FAIL**: B7 B11 B13 D12 D26 D30 D34 D35 |
| `e9ebd197` | 62000 | 28 others, of which 26 passed: 623,911 appends | **FAIL**: B1 B2 B3 B4 D28 |
| `e9ebd197` | 62000 | The 8 that failed with the starved relay, again, of which 7 passed: 626,438 appends | **FAIL**: B7 B11 |
| `9ee8435` | 63000 | All 49, of which 45 passed: 1,565,592 appends | **FAIL**: B1 B2 B3 B4 B7 B13 |
| `9ee8435` | 62000 | `crashes`, `io-errors`: 112,969 appends | PASS |
| `9ee8435` | 63001 to 63011 | 53 more, of which 46 passed: 2,655,109 appends | **FAIL**: B7 B13 D12 D62 |
| `e5b60d3` | 63000, 63003, 63009, 63011 | `stalled-disks`, once with each seed that had failed, with the relay at most 7 ms late: 177,057 appends | PASS |
| `9ee8435` | 64100 | `drift`, `long-catch-up`, `copier-is-needed`: 58,482 appends | PASS |
| `e5b60d3` | 64100 | The same three: 58,356 appends | PASS |
| `e5b60d3` | 63005 | `crashes`, with the relay 15 ms late: 59,217 appends | PASS |
| `e5b60d3` | 63000 | `shared-wires`, on an overloaded machine, with the relay 121 ms late: 93,102 appends | **FAIL**: B7 B13 D30. From the second cut to the end, over 100 s, most appends were refused. |
| `e5b60d3`, `9ee8435` | 63000 | `shared-wires` with each, side by side, with the relays 537 and 629 ms late | **FAIL**: B7 B13, and in the first D30. Both answered almost nothing, so this does not tell them apart. It is the shape of [spikes of delay](bugs/spikes-of-delay.md). |
| `e5b60d3` | 63009 | `crashes`, which had stalled for 11.4 s at `9ee8435`: 74,859 appends | PASS, in one run on a busy host, with the relay 12 ms late |
| `d4c6884` | 63000 | 19, of which 18 passed: 736,530 appends. By a developer, so not independent. | **FAIL**: B7, 67 times in `shared-wires`, with the relay at most 12 ms late |
| `d4c6884` | 89136 | All 49, four at once, of which 45 passed: 1,894,562 appends | **FAIL**: B1 B2 B3 B7 B13 B14 B17 |
| `d4c6884` | 89237 | All 49 | Stopped within seconds, before any world had ended, to give `peak` and `shared-wires` more cores. The next three rows took its place. |
| `d4c6884` | 89237 | `peak`, alone: 268,486 appends | PASS. The p99 was 295 ms, and the others' was 1,407 ms during a catch-up, where the limit is 1,500. |
| `d4c6884` | 89237 | 47, four at once, of which 44 passed: 1,257,292 appends | **FAIL**: B1 B2 B3 B7 D62 |
| `d4c6884` | 89237 | `shared-wires`, beside the next two rows, with the relay 15 ms late: 52,779 appends | PASS |
| `d4c6884` | 89136 | `shared-wires`, a replay, with the relay 15 ms late: 55,798 appends | PASS |
| `d4c6884` | 89237 | `tools`, a replay, once it waited for the ports: 14,908 appends | PASS |
| `d4c6884` | 89338 | Twelve, of disks, old disks, copies and followers: 288,158 appends | PASS |
| `d4c6884` | 89136 | `peak`, a replay, alone, with the relay 6 ms late: 281,401 appends | PASS. The p99 was 287 ms, and the others' was 1,159 ms during a catch-up. |
| `d4c6884` | 89301 | The audit: 196,861 appends, 180 faults | PASS |
| `d4c6884` | 89302 | The audit: 210,276 appends, 169 faults | PASS |
| `f468917` | 97469 | 47, four at once and beside the audit, of which 43 passed: 1,325,711 appends | **FAIL**: B1 B2 B3 B7 D12 D38 |
| `f468917` | 97470 | The audit: 208,114 appends, 174 faults | PASS |
| `f468917` | 97471 | The audit: 202,881 appends, 176 faults | PASS |
| `f468917` | 97469 | `peak`, alone, with the relay 6 ms late: 244,818 appends | PASS |
| `f468917` | 97469 | `shared-wires`, alone, with the relay 3 ms late: 47,608 appends | PASS |
| `f468917`, `d4c6884` | 97469 | `full-disks`, a replay with each, side by side, to learn the age of the breach of D38: 34,533 and 34,882 appends | PASS, with gaps in stale reads that the rule does not see |
| `a6c5ebe` | 31558 | 47, five at once and beside the audit, of which 45 passed: 1,306,709 appends | **FAIL**: B1 B2 B3 B7 |
| `a6c5ebe` | 31559 | The audit: 202,672 appends, 170 faults | PASS |
| `a6c5ebe` | 31558 | `peak`, beside the audit, with the relay 11 ms late: 278,864 appends | **FAIL**: B17 |
| `a6c5ebe` | 31558 | `shared-wires`, beside the audit, with the relay 5 ms late: 54,392 appends | PASS |
| `a6c5ebe` | 31560 | The audit | **One breach**: a founder could not be removed. Stopped for lack of time, before its record was judged. |
| A draft of the anchor | 5501 | Nine | **FAIL**: D9, whose rule did not yet know the hold-back of leases |
| A draft of the anchor | 5502 | The first 14 new ones | **FAIL**: A25 in six. Three had only claims just as a majority met again, which the rule now allows for 5 s. A23, by the check's fault: it called before the ports were open. |
| A draft of the anchor | 5503 | `containers`, `histories`, `moves` | PASS |
| `67d01402` | 7611 | 24, of which 22 passed: 625,989 appends | **FAIL**: D30 and D63, both by the check's fault. Its hosts' disk filled, and it could not follow two new examples. |
| `e83e96b8` | 9217 | Eleven, of which ten passed. Three more were stopped or never begun. | **FAIL**: B1 B2 B3 A14 in `upgrade-old-copy`, where 75 acknowledgements were not in the log |
| `d86992dd` | 11103 | Five, of which four passed: 117,654 appends | **FAIL**: the same |
| `d86992dd` | 11904 | 18, of which 16 passed, on a crowded machine: 1,165,144 appends | **FAIL**: B7 in `shared-wires`, with the relay 98 ms late. B7 B13 B14 B16 B17 in `peak`, with it 4 s late. |
| `7101263f` | 12853 | 15 of disks, copies and the upgrade: 245,691 appends | PASS |
| `9af69cea` | 13477 | 14 of anchors, members, locks and the upgrade: 313,871 appends | PASS |
| `b762247a` | 15031 | `peak`, alone, with the relay 11 ms late: 269,474 appends | PASS |
| `b762247a` | 15031 | `shared-wires`, beside the next row, with the relay 22 ms late: 55,902 appends | PASS |
| `b762247a` | 15031 | Twelve, five at once, of which eleven passed: 274,140 appends | **FAIL**: B13 |
| `dd8998aa` | 8101 | `reboots`, `removed-members`, `guarded-locks`, `power-loss`, `follower-disks`, `io-errors`, `certificates`, `crashes`, `chaos`, `laggards`, `disks`, `volumes`, `restore`: 607,269 appends | PASS |
| `dd8998aa` | 8102 | `model-short`: 2,256 appends | PASS |
| `dd8998aa` | 8102 | `revocation`: 26,529 appends | NO VERDICT, by a faulty forgery |
| `dd8998aa` | 8103 | `model-crashes` and `model-power`, which passed, `model-members`, `model-disks`: 61,332 appends | **FAIL**: A28 A29 A32 |
| `dd8998aa` | 8104 | 20, of which 19 passed: `moves`, `model-chains`, both `old-volumes`, `stale-sources`, `founded-twice`, `restored-machines`, `containers`, `histories`, the three `power-loss-after-…`, `large-restore`, `stalled-disks`, `wipe-each`, `full-disks`, `whole-log`, `batches`, `reads-after-rejoin`, `tools`: 508,573 appends. `short` was stopped as it began. | **FAIL**: D62 |
| `c156a39f` | 8205 | `short`: 6,189 appends | PASS |
| `c156a39f` | 8205 | `model-streams`, `model-purges`: 71,811 appends | **FAIL**: B7 B13 D30 D41 A29 A32 A34 |
| `c156a39f` | 8205 | `model-streams`, a replay on a quieter machine: 25,148 appends | **FAIL**: D30 A32 |
| `1753a5f6` | 8205 | `model-purges`, `model-streams`, replays: 71,968 appends | **FAIL**: B13, and A32 by its old rule |
| `1753a5f6` | 27312 | `lock-queues`, `refills`, `damaged-files`, `gained-prefixes`, `objects`, `torn-short` | PASS |
| `1753a5f6` | 27312 | `etcd-crashes`, `etcd-disks`, `rolling-upgrade`, `backup-keys-and-retire`, as first written | **FAIL**: A32 A39 A40 A49, by the check's fault. Judged again, the first three pass. |
| `1753a5f6` | 1 | `short`, `torn-short` | PASS |
| `1753a5f6` | 5 | `torn-short` with `--lying-disks` | FAIL, as it must: B1 and ten others |
| `1753a5f6` | 27311 | `backup-keys-and-retire`, which passed, `revocation`, `reboots`, `shared-wires` and the two limits of small disks. A first start, and three more worlds, were stopped to free the machine. | **FAIL**: B7 B11 B13 D26 D30 D38 A15 A25 A37 |
| `edb00a96` | 27313 | `idle-clients` | PASS |
| `edb00a96` | 27314 | `upgrade-old-volume`, which passed, the three other upgrades, `tools`. Two limits were stopped. | **FAIL**: B7 B13 D62 A26 |
| `2fd3561b` | 27315 | `etcd-crashes`, `limit-old-volume`, `model-purges`: 41,928 appends | PASS |
| `2fd3561b` | 27314 | `upgrade`, a replay on a quiet machine. A replay of `shared-wires` was stopped. | **FAIL**: D30 |
| Shortly before `1708fb1c` | 1 | `model-streams`, `model-short`, `model-disks`, `etcd-crashes`, `upgrade-live`: 69,353 appends | **FAIL**: A32/224+245 A32/268 |
| Shortly before `1708fb1c` | 1 | `short`, `torn-short`, seven times | PASS |
| Shortly before `1708fb1c` | 2 | `model-streams` | **FAIL**: A32 A32/224+245 A32/268 |
