# A loss ends every lease, and a clean move touches none

**The problem.** Release 0.3.0 kept a backup's leases, and [refused to confirm them](leases-across-restores.md) until the old holders must have stopped. Five bugs stayed open, because
each cure brought another back. A holder that gives up when it is refused lost its keys ([130](bugs/130-move-deleted-renewed-leases.md)). One that goes on through the refusal never
heard that its lease had lost a key ([265](bugs/265-keep-alive-loops-hide-a-loss.md)). A program that takes its key's presence for its lock was not stopped at all
([218](bugs/218-two-holders-after-a-restore.md)). The refusal is an answer that no client of etcd understands, and it stood for two different situations: nothing was lost, or something was.

**The decision.** Tell the two apart when the operator gives the command, and give each its plain answer.

| | old leases | new leases |
|---|---|---|
| A restore, or a move without proof that its source has stopped | End, with their keys, before the first read | Wait, as before |
| A move with `retire`'s mark, or proven by this host's anchor | Go on | Do not wait |

The options below were weighed on paper, unless a test is named.

## Where the deletes go

| option | verdict |
|---|---|
| At the positions after the backup's last | The old cluster has given those to other entries. |
| No entries: drop the keys from the index | A subscriber that resumes from the backup's last position would keep them for good. |
| After the gap, and after the compaction | Go's `Election.Campaign` watches the key ahead of its own, takes its delete for victory, and never looks at its own key. Every waiting candidate would lead. |
| **After the gap, at the revisions just below the compaction point** | Chosen. A watch may begin *at* the compaction point, so the point is one above the last delete. `TestConcurrencyAcrossALoss` runs the real `Campaign` at a replica and at a follower. |

Each lease ends as a request of its own, exactly as at its expiry, so no reader meets a new kind of entry. The deletes count *down* from the jump's revision. Counting up would let a backup
with 300,000 leases end 3 s ahead of the clock, above a later restore of a backup without any.

A candidate whose first read is still unanswered at the loss finds an empty queue, and takes that for victory until its session hears "ended". The same happens in etcd when a lease expires there.

## What the operator must say

Deleting keys unasked is a loss under default settings. A lease of up to five minutes is a live holder's, and its keys would go five minutes after that holder anyway. A longer one needs a flag.

- `restore` asks the imported store. `vouch` has only a stopped folder, whose store is up to a second behind its WAL after a crash. So it also reads the WAL's commands that the store has not
  applied, and asks if one begins a long lease or ties a key to one. Replaying the WAL would be exact, but the last slots' order is unknown there.
- A store that does not open shows no leases, so `vouch` asks then too.
- A second `vouch` finds the anchor that the first has written, and would call the folder proven. It reads from the WAL that a lossy move is pending.
- A copy within one host has no anchor of its own, but its source's anchor describes it exactly. That counts as proof. Once the copy has started, its note names a later start, and it no longer does.

## One kind for the whole move

The log takes the move of whichever folder proposes first ([243](bugs/243-dead-holder-wrote-after-a-lossy-vouch.md)).

| option | verdict |
|---|---|
| A clean folder turns lossy when it meets a lossy one | No stall. But two clean folders of three would lose their leases to a third that they do not need, under a consent that was given for that one alone. |
| **The two kinds do not fit in the handshake** | Chosen. The status says which flag to add. A majority of clean folders is clean by itself, since the old cluster can no longer commit. |

A request for the move stays in the WAL, so one that was made before a second `vouch` could overrule it. A rule against that was added, and removed again when its test passed without it: a replica
already asks only once a majority has confirmed its disk, and those are then of one kind. `a_move_waits_until_a_majority_agrees_on_whether_it_is_a_loss` holds that in place.

Hellos were encoded in the oldest version's format, so the new field made every moving replica panic. They now use the cluster version, as statuses do. At version 3 the kind is unknown, and fits both.

## What could not be deleted

The cluster still runs at version 3 beside release 0.3.0, and must give its results there. So the rules for leases that outlive a move are now in `surviving_leases.rs`, and go with version 3.
The top bit of a move's time stays as the encoding of a loss, but only `agreement` knows it. A restore raises the version first, so no restore needs those rules.

## Cost

- A restore of Kubernetes' data needs a flag.
- Every time to live counts, so the wait's stages go on for 285 years, 88 stages in all, or until `lease resume`. A lease "for ever" is refused until then, and the replicas keep timing the stage.
- A restore of 100,000 leased keys took 1.1 s on a busy machine, in one run, and added 4 MB to a log of 11 MB.
- Nothing for an append.
