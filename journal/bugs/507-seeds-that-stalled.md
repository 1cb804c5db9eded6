# 507: Seeds that stalled

**Open.** **Found by** our own sweeps of the simulator. None failed a check of safety. [The earlier entry](three-seeds-stall.md) has the first three.

**What we played again.**

| seeds | result |
|---|---|
| Histories 0 to 179 of plan 98008384, with old disks | Only 21 fails. It is "stuck before writes resume", after the keys have been deleted from three full disks. |
| 95006524 and 95006560, as chains | Both pass. |
| 310006506 and 310002075, which passed the bound on work | Both pass. |

Any change of the code gives a seed another history, so those passes do not show a cure.

**Causes.** We traced the stalls of plan 98008384, which by now draws one replica. There were three.

| history | cause | fix |
|---|---|---|
| 66, 227 | Batches of deletes that fitted the disk were refused, since they exceeded half of the lane's share. Single deletes were too slow for thousands of keys. | That of [605](605-a-delete-that-fits-waits.md). |
| 23 | Large changes of rights were admitted while any space was left above their threshold, and ended nearly three units below it. Deletes of absent keys then pushed them out of the log but not off the disk, which took the rest. | A change of rights must fit above its threshold, with the others in its lane: `changes_of_rights_never_pass_their_threshold`. |
| 300 | Another program's files and the retained log kept the disk low, as documented. The simulated operator did not remove the files, because the log was over two units longer than its retention. But its first segment was one request of 33 KB, and could not be trimmed. | At first the operator allowed for the first segment. That was undone: see [606](606-a-large-oldest-request-keeps-a-disk-low.md). |

The last two numbers are of histories after the first fix.

**Test.** `three_small_full_disks_recover_in_every_history` was an expected failure, and plays the same 1,000 histories.

## The three seeds of release 0.3.0

All three pass at `df4194bc` and at `d0449176`, where they have other histories. So we replayed them at `f901489a`, where each fails as it did. None broke a rule of safety.

| seed | verdict | cause |
|---|---|---|
| 730418613078 | The simulator's bound | Its round trips take 30 s or more, so the heartbeats and timers of 2,360 s used up the bound on work. Slots were still being applied, and the last replica had been healed only 159 s before. With four times the bound, as a diagnosis only, the same history passes every check. |
| 730418616698 | A stall of the product | The whole log stood still: [1091](1091-dropped-batches-are-not-asked-for-again.md). We had guessed at the short history of 603, which was wrong. |
| 730418608952 | A stall of the product | No store could pay for a decided slot: [1150](1150-a-restart-spent-the-same-space-again.md). |

## Which seeds are still untraced

| seed | failed at | what is known |
|---|---|---|
| 95006524, a chain | `d4c6884` | It was traced after all, in [the record of chains](chain-of-laggers.md): the far lagger heard only laggers, and reported room for its old slot, so the credit was not renewed. Tunnels cured that. |
| 95006560, a chain | `d4c6884` | **Not traced.** It used up the bound on work. So did others of the 13 seeds that met the same bug at that commit, which makes that the likely cause. A replay there, with `--shape chain`, would tell. |
| 310006506 and 310002075 | Not recorded, before 0.2.0 | **Not traced,** and without the commit they cannot be replayed. They used up the bound on work. They were reported with [a storm of roll calls](storm-of-roll-calls.md), but already passed just before its fix. |
| 97056643, and history 212 of its plan | `60c0e52c`, the latter | **Not traced.** A lagger in a star stayed behind, and the history used up the bound on work. [Histories 200 to 233 pass](three-seeds-stall.md) since laggers fetch only their gaps. |

All of these are from before release 0.3.0. Every stall that a sweep has found since is traced: the three above, [1090](1090-a-catch-up-probes-only-unreachable-peers.md), and [518](518-a-catch-up-waits-for-a-hung-store.md#a-source-that-gives-up-the-head), which still occurs.
With the fixes of 1090, 1091 and 1150, we played 300 fresh seeds from 58000000000000 and 100 of small disks from 58000000008000, and all passed. So few cannot show that a rare stall is gone.

## What a user still meets in 0.4.0

Nothing that we can reproduce. The four untraced seeds keep this record open, since a pass with another history shows no cure.

No test is expected to fail, since nothing reproduces.
