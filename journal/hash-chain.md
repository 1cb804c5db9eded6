# One hash chain over the results, kept sparsely

**The problem.** Three things named a history, and each forgot in its own way.

| fingerprint | reached back | beyond that |
|---|---|---|
| A checksum of the commands | `history_bytes` of slots | The handshake fell back on the lineage. |
| The lineage: which processes had written | 64 restarts of a member | The disk passed. |
| [Epochs](epochs.md) | 87,500, which is six minutes at peak in the symmetric mode | A store and a session passed, and a backfill waited for ever. |

An epoch without a name passed for any other, too. And all three covered commands, so a replica that made another *result* of a command was never found.
We showed that on real processes, with one state machine that had no room for rights: it refused an append that its peers wrote, and nobody noticed.

## What "at any distance" can mean

No bounded table can check every position. Suppose that a replica could say, for any position *p* and hash *h*, whether its log had *h* at *p*. Let each entry be one bit.
From the hash at *p* we can compute both candidates for *p* + 1, ask which is right, and so read the whole log back. The table is therefore as large as the log.

So a table must be exact only where two logs *can part*, and we must know where that is.

1. **Only at a contested slot.** A slot with a first proposer decides that process's opening, or else the handover. The process lives in only one of two copies. So logs part only at a handover or a
   symmetric slot. Each of those takes a checkpoint of the chain, which names the positions up to the next: an *epoch*. This part is as before.
2. **Only just before a restart.** A copy of a cluster, or a cluster whose disks were put back, runs in new processes. It settles the slots that were open, and to decide anything else, one of its processes must
   write or join the hedging order. No old process can open a slot there, so that happens in a contested slot. Such a slot begins a new *series* of epochs, named by the chain at that point.

From its first own slot on, a copy is thus in a series that the original never has. The original need not know that it was copied: it has another series at that position. So old epochs
can be merged into one for each series, and the table grows with restarts and not with slots. A minority that restarts while a first proposer lives adds nothing.

The slots that were open are the only place where two logs differ within one series. The log that restarted knows where those are, and keeps the last 8 epochs of each series apart.
That covers the case that matters most: a cluster is rolled back, and a session from the lost history returns long after.

**What is left.** The original cannot know where it was copied. So a holder that stands *within the copy's open slots*, and has seen nothing that the copy wrote itself, passes at an original that has had 87,500 epochs since.
By the argument above no table closes that. `only_the_open_slots_of_a_copy_pass_at_an_original_that_has_merged_them` pins it to those positions.

**The bound.** A replica that crashes in a loop can begin a series each second in the symmetric mode, so the old epochs are capped at 65,536. That is over 7,000 restarts at nine epochs each. What lies before is *unknown*, which now never
passes: a store is replaced, a follower takes a snapshot, and a session is refused and told why.

## Options

| option | verdict |
|---|---|
| Checkpoints at multiples of 2^k, thinned with age | Both sides can name them, but the one that is behind stands between two. All that it holds after the last shared checkpoint is unchecked, and a copy's own entries are exactly there. |
| Hash the retained entries again, from the nearest checkpoint | Exact within retention, with no table. But a follower of some prefixes lacks the entries, outcomes are not in the log, and each check would read the disk. |
| A running hash in every entry | The same reach, at 8 bytes an entry. |
| Name only restores and confirmed moves | Tiny, but a copy on snapshots and a rollback begin neither. |
| Replace every store that is beyond the recent epochs | Tried [earlier](bugs/copy-from-far-behind.md): an honest store dropped entries that nobody else had. |
| **Epochs, merged by series** | Chosen. |

The series is the upper half of the epoch's 64-bit name, and a merged epoch has zeros in the lower. A field of its own was the obvious way, but the clients of 0.1.0 and their users' saved sessions keep only the name. They would have lost
the series, and been refused after six idle minutes. The price is that two series collide once in 2^31 comparisons. The chain detects accidents, and never was a defence against a member that lies.

## The results

Each entry and each outcome adds one link: the xxh3 of a few little-endian words, seeded with the hash so far. No codec is involved, and `the_hash_and_the_names_never_change` holds the numbers. Keys and values enter by their
digests, so a value can be purged later. A new field of an entry gets a link with a new tag, under the cluster version that adds it.

Each replica's report, every 100 ms, carries its store's latest slot and hash. A peer that has passed that slot compares, and the rest is [as for any fork](forks.md). One side is always ahead, so nobody needs to ask.
Statuses leave far more often than reports, so we kept the hash out of them.

A denial adds no link. We first hashed it, and `a_denied_request_leaves_nothing_behind` failed: a caller without rights could dirty a row. A replica that denies what the others accept is still found, since their hash moves.

## Why the checksum of the commands stays

We meant to delete it. But agreement applies a slot and votes on, whether or not the store has taken it: the store may be slow, or out of room. A replica that starts has decided slots in its WAL for which no result exists yet,
and the handshake must judge those before it votes. Waiting for the store would keep a replica with a full disk from ever being verified.

Results alone would not name an epoch either. Two logs can have the same entries and different first proposers, and then differ in the openings that follow. So the checksum is now one input of the chain's checkpoints.

## Upgrading

Replicas stop 0.1.0 at different slots, and replay the rest. The first command of 0.2.0 is a point of the log that none of them can have applied before, so the chain begins there. Until then an epoch is named as 0.1.0 named it.
Old names, sessions and followers' folders therefore stay valid, and need no wildcard.

## What it costs, and what each part gains

| | |
|---|---|
| An append of 1 KB | 55 to 110 ns, of about 1,000 to apply it. These are the best of 200 passes, in three alternating runs on a busy machine. Nothing is added on the wire or in the log. |
| A report | 12 bytes |
| Memory | 1 MiB of recent hashes, and at most nine rows for each restart |

| change | test that failed without it |
|---|---|
| Reports carry the hash | `a_replica_that_computes_another_result_stops_and_the_others_go_on` |
| Old epochs are merged, and not dropped | `a_source_that_is_behind_by_more_epochs_than_are_remembered_gives_the_backfill_what_it_has`, `a_store_tells_its_own_marks_from_those_of_a_copy_however_old_they_are` |
| A store that a majority refutes stops its replica, which before waited for ever in silence | `a_copys_store_from_before_the_epochs_that_are_remembered_keeps_no_key_of_its_own` |
| The unknown never passes | `a_store_from_before_all_that_its_source_remembers_must_be_replaced`, `a_mark_that_cannot_be_checked_is_refused` |

The third test once expected the catch-up to replace such a store. It now expects the catch-up to fail, and the store to stay unaccepted and whole: after a rollback the majority may be the side that is wrong, so a known fork deletes nothing.
We first failed the store too, and the replica then could not write its backup of the forked log.
`a_store_that_is_far_behind_with_other_results_stops_its_replica_and_is_kept` shows the same on real processes.
Merging also made a source's list of recently named histories needless, and that is gone.

In every seed with a twin, the simulator checks that the two logs differ in at most 8 epochs of one series, which is the argument's second step.
