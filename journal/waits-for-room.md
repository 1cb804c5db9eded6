# No wait for room may need room to end

**The problem.** With [the disk budget](disk-budget.md) no replica overfilled its disk, but some waited for ever. On `f48be3e` three fresh seeds with small disks got stuck.
On real processes, a file system without free inodes made all three replicas exit, and none could start again.

The WAL is written in order. It is freed only by a later record, and only once a store has moved on. So each of these is a deadlock:

| how we knew | what happened | the cure |
|---|---|---|
| Seeds 208898 and 308369 | A batch behind a gap is written again, so that it does not pin the WAL. That write never asked for room. About 40 KB were queued with 7 or 8 KB of room, and the record that would have freed over 450 KB stood behind them. | The batch is written again only if it fits, and is dropped otherwise. No vote rests on it. |
| By reading | Our own commands needed only one byte of room to enter the WAL. | They wait until all of them fit. |
| By reading | A slot or a copy could spend the room of records that were on their way to the WAL. | That room is kept. |
| Seed 308426 | A store stalled while its WAL took the batches of 67 slots, over half of the disk. The next slot then never fitted, and the only other live replica was no majority to free the WAL. | See below. |

## A WAL that crowds out its store

| option | result |
|---|---|
| Beyond a quarter of the disk, take only the batches of the store's next slot. | Built first. 999 of 1,000 fresh seeds passed. In the other, a recent batch pinned the WAL while the store worked through the old ones, so the WAL grew to 1.5 of 2 MiB all the same. Refusing most of each fetch also slowed that replica to about one slot a second. |
| Keep the cost of applying each batch from the moment that it is taken. | On paper. A replica whose disk cannot hold the keys could then not vote on their deletes. |
| **While a peer's store is ahead, the WAL stops at a quarter of the disk. After 2 s of that, the store copies the peer.** | Chosen. It is the rule that an empty store already had, and the copy frees the whole WAL. |

At first such a replica took no batch at all until its copy ended. If the copy never fitted, it could then not even vote on deletes. Letting it take every batch again got 2 of 1,000 seeds stuck: old slots
kept arriving, each ended the copy, and the WAL grew as before. So it now takes only the batches that no peer has applied, and also copies when its next slot has not fitted for 6 s.

Only a peer that hears us counts. Our first version asked only that its heartbeats arrive, and a test showed that a deaf peer could then keep us from voting.

## Credit from a store that is behind

Seed 708077 turned up after all that. A replica whose disk could not hold the keys applied nothing, so its room never fell. It gave no credit for ordinary values, but did for an operator's,
and values under `.rights/` overran a second replica. It now gives credit for any value only from the room that a copy of the keys would leave.

## When the file system refuses

| option | why not |
|---|---|
| Count inodes in the budget | It leaves out user quotas, and the program that takes the last bytes between our measurement and our write. |
| Block inside the failed call and try again | Upkeep would hold its drafts while the checkpoint waits for their space. The simulator could not run it either. |
| Recover from the files again, as after a crash | It drops every connection and starts a new lane each time. We keep it only for a refusal where no space should be needed, such as a removal. |
| **Undo the work, and report no room until a trial write succeeds** | Chosen. It covers all three causes, and everything after it is the budget's ordinary path. |

A sync can fail with `ENOSPC` too. That error is given another kind at its source, so that no caller can take it for one to try again.

Fresh clients hung on full disks for a reason of their own. They wait for a replica that says it is serving before they take an identity, and none did. Now a replica
says so if no majority has room, since no other would do better, and answers with `DISK_FULL`.

## Leased keys

13.7 MB of leased keys of 1 KiB made disks of 256 MB low. We found only one overestimate, of the deletes' entries in the log, and it is now 14.5 MB. The rest is real: the log, the index, the table of leases, a copy
of each of the last two, and the deletes that the end of a lease writes in one step. Counting those deletes toward the reserve would gain about a third, but would take the room that lets an operator lower a quota. So we
[documented the factor](../docs/operations.md#the-disk-budget) instead.

## What we ran

We ran 15,800 fresh seeds with small disks while these rules changed, and 3,800 of them on the last version. Of those 3,800, two thousand had more cuts and stalls than usual and always deleted with a bare majority.

**One of the 3,800 got stuck.** In 858402, on disks of 512 KiB, the idle cluster kept 130 to 170 KB in each WAL although every store was current. Two disks that other programs shared stayed low, so values were refused.
The oldest records were votes in slots beyond the end of the log. A register stays until the log reaches its number, even if its era is void, and an idle cluster gets there only after minutes, if ever.
Dropping such registers would need a proof that their era is void. So we write them again, like a batch behind a gap, once that frees twice what it costs. The same goes for a batch that only carries a proposal.
A record's age now also counts what was written before a restart. It had started from zero.

In another thousand, on an earlier version, we also wiped disks, and 7 got stuck. In each, a wiped replica needed the vote of one whose disk was a quarter to a half of the others', and which had no room. [A later entry](unequal-disks.md) deals with those.

Three real replicas on tmpfs of 256 MB were under load for two minutes, while other programs took every byte or inode of each disk at random and one replica was killed every 7 s. They met 49 refusals. None exited, and all 3,207 keys that we
tracked were at every replica.

**Wrong guess.** We first blamed the WAL's trim point, which moves only after a group has been written. That is as it must be: the fault was in what had been let into the group.
