# Backups and restores in seeds

**The problem.** Testers found 26 bugs in continuous backups, and no simulator ran that code. Its decisions lay among the command line's sockets and timers.

**Now** `Job` decides where to go on, what is a hole, when a snapshot is due and what to delete. `Archive` lists, checks, verifies and replays through two small traits. `crates/disk/archive/tests/restores` plays both on real stores and real pieces: one or two jobs that pause and die, restarts, three kinds of succession, purges, roles, revoked keys, clocks that are a month ahead, and a store that is down, full, tampered with, or changing while it is read. A quarter of the seeds write pieces as 0.4.0 did.

The oracle has what the cluster answered after each request: values, and what four services may do with seven keys.

It does not run the replica's side, S3's client, or the tasks that carry out the job's decisions. Tests of real processes do.

## What they find

Each fix was taken out by itself, and seeds 0 to 99 were played. With all fixes in, none fails.

| bug | what was taken out | seeds that fail |
|---|---|--:|
| 2403 | The store's clock in pruning | 30 |
| 3014, 3015 | Rights follow each history, and not only the last piece | 28 |
| 3014 | A repeated purge is told from a new one | 13 |
| 3015 | The purges of earlier pieces count | 30 |
| 2400 | Roles are compared by meaning. The change also ignored histories, which alone fails 28. | 65 |
| 2412 | A last snapshot's seal is checked | 7 |
| 2907 | Revoked signers are refused | 100 |
| 2900 | The signature comes before parsing | 100 |
| 2410 | Patience doubles | 49 |
| 3005 | The signer's retention | 100 |
| 2901 | The log reaches as far as the restrictions say | 81 |
| 2810 | Pruning without a new snapshot | 46 |
| 2406 | Pruned pieces are no fault | 35 |
| 3013 | Restrictions are listed after the log | 57 |
| 3012 | Another job's log is looked for | 44 |
| 2411 | A break drops the reports | 9 |

Each seed ends with the same forgeries, and 3005 is a check of the retention that a restore asks for, so those rows show little of the search.

1,500 seeds then found faults in the new code and the old: pruning came too early after a clock had been ahead twice (3 seeds), and [a right that was held for a moment came back](bugs/4112-a-short-lived-right-came-back.md) (1). Both are fixed. Four more lost a right beside a successor. They were [4110](bugs/4110-a-successors-start-is-not-in-the-archive.md).

## The oracle was too loose

Its first version failed in 6 of 150 seeds. Five were taken for its own faults, and it was loosened: across histories it demanded a removal only if the archive had seen the rule, and a right only if nothing with the same first letter was removed. The suite stopped at seed 194, before the first that failed. That hid [4232](bugs/4232-a-revoked-right-returns-beside-a-successor.md).

Now every archived removal must hold, in any history, unless a later request grants that very right. A right may go only if a later request removed it, or in another history a part of a rule that gives it. A seed that begins with release 0.4.0 runs at cluster version 4, and is played with successors of both releases. Only beside those of 0.4.0 may the restore call a key open, and only such keys are spared.

With the table of changes, three of 1,250 seeds failed:

| seed | cause | what changed |
|---|---|---|
| 196 | A successor of 0.4.0 granted a right again before its first piece. It stayed removed, and was not named. | The restore names what may have been granted, and not only what may have been revoked. |
| 480 | A successor of 0.4.0 had stored restrictions and no snapshot, so it passed for the same history. | A jump between two such pieces makes the later rights open. |
| 749 | The successor removed `c/web/` from a rule on `c/`, and the oracle had no key there. | It has one for each service. |

Without the table of changes, 5 of the first 100 seeds fail, and 2 without the rule on roles. The suite plays seeds 0 to 199, 480, 1203 and 1204.
