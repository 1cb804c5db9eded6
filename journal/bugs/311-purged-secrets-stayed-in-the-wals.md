# Purged secrets stayed in the WALs

**Found by** an independent tester (a model), in three ways, on real replicas.

| how it showed | cause |
|---|---|
| After any `member remove` or `replace`, a secret that was written and purged later stayed in every WAL. | A cut forgets a removed member's lane. Its applied batches then looked undecided, and kept the WAL from their first record on. |
| The same after a replica had died just behind a lost packet. | Its batch behind the gap can never be decided. It was moved along only once 96 MB had been written after it. |
| A put that was retried during a cut brought its secret back. | The first attempt was decided after the purge, as a repeat. Every replica wrote it to its WAL, which was cleared only once for each purge. |

The common cause was that [a purge](../purge.md) closed one segment, had one slot decided, and hoped. Nothing checked that the old segments had gone.

**Options.** Mending each case was rejected on paper. Moving the stuck batch sooner keeps the secret if it is *in* that batch, as when the client retried elsewhere. Clearing again after each repeat misses a late attempt
that is refused as too old, and one that is never decided. Looking inside batches would teach agreement the commands.

**Fix.** Once a log has had a purge, its replicas clear their WALs in rounds, whatever is in them (`agreement/trimming.rs`). Every 2 s, if anything has been written, a round begins a new segment. It ends only when every earlier record
is given up. Votes in void slots and batches that carry only a proposal are written again. A silent replica's batches behind a gap or in an unfinished command are dropped, unless a vote or a decision names them.
A round that must wait, as without a majority, writes nothing more. No slot is needed any more, and the logic has moved from the server into agreement, so the seeds run it.

A removed member's lane now counts as sealed once the slot that removed it is retired, with or without a purge. Reading found one more way back: a *sealed* lane's undecided batches were written again at every trim, for as long as they were in memory.

**What it costs.** Nothing until the first purge. After it, a replica that is written to begins a segment every 2 s, which costs that one group two more syncs. An idle one writes nothing. A cluster that has purged
drops a dead replica's stuck batches after 2 s, and fetches them again if that replica was only cut off. No format has changed.

**Tests.** On real processes, `a_purged_value_leaves_the_wals_after_a_member_has_been_removed` and `a_purged_value_that_comes_back_in_a_command_that_writes_nothing_leaves_the_wals_again` failed before the fix.
The second began as a plain retry under the same ID, which passed without the fix: a replica that is current answers that from its store. `agreement/tests/clearing.rs` has the dead replica, the sealed lane and the void vote.

## Without a majority

A batch that a vote may rest on stayed until it was decided, and so did its whole segment, with any applied secret in it.

| option | verdict |
|---|---|
| Every round writes the undecided batches again | Rejected on paper. A stalled cluster would copy up to its whole backlog every 2 s, and an overloaded one would double its writes just when it can least afford that. |
| Once for each purge | Rejected on paper. It misses a retry with the secret that is applied after the purge, just before the majority goes. It also needs a new call into agreement. |
| **Once for each standstill** | Chosen. If every applied slot was retired 2 s ago already, and a round is stuck, a new round copies the undecided batches to its segment. |

Our first draft only let the *stuck* round go on. But a value that was applied after that round began lies in its new segment, beside the copies. So the move begins a round of its own.
Dropping a dead replica's half batch allows one more move, since an earlier one has copied that too. Open votes were already written again by every round.

A working cluster pays nothing. An undecided retry of the secret itself must stay, which [the manual](../../docs/data-model.md#purging-a-secret) says.

**Tests.** `an_applied_value_leaves_although_no_majority_decides_the_batch_beside_it` was the expected failure. `each_standstill_clears_what_was_applied_or_dropped_since_the_last` has the two traps.

## Damaged data that was set aside

`store.damaged/` kept a purged value until its repair ended, which can take a peer that is away. Deleting it at a purge would drop the second copy of entries that only one store has.

We had thought that its files cannot be rewritten without a manifest. They can: a segment is a plain sequence of checksummed frames, each with its position and key. So the purge reads each one, and replaces it by a copy
without the value (`maintenance/purge_damaged.rs`). It never writes in place, since the new store has hard links to the sound files.

An unreadable part may hold the secret, so it is left out. Stopping at the first bad frame would cost the rest of a segment for one flipped bit. So the reader skips by the claimed length, or else searches for a header
with a plausible position, and tries at most 256 checksums in a file. The first purge therefore changes a damaged folder for good, and a rewritten segment no longer matches its manifest.

Two siblings had the same leak. A follower's `store.damaged/` now gets the same pass. `wal.damaged/` cannot be filtered, since a command can span records. In a log that has had a purge, it is deleted once its replica votes again or a majority works without it.

**Tests.** `a_purge_reaches_a_damaged_store_whose_repair_has_not_ended` was the expected failure. `a_flipped_bit_in_any_byte_costs_its_own_entry_and_hides_no_purged_value` has the reader. The follower's call of it has no test.
