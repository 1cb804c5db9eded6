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

**What is left.** A batch that a vote may rest on stays until it is decided, and so does its segment. So the WAL is still cleared only while a majority commits.

**Tests.** On real processes, `a_purged_value_leaves_the_wals_after_a_member_has_been_removed` and `a_purged_value_that_comes_back_in_a_command_that_writes_nothing_leaves_the_wals_again` failed before the fix.
The second began as a plain retry under the same ID, which passed without the fix: a replica that is current answers that from its store. `agreement/tests/clearing.rs` has the dead replica, the sealed lane and the void vote.

`an_applied_value_leaves_although_no_majority_decides_the_batch_beside_it` shows what is left, and is expected to fail.

**A damaged store** keeps a purged value until its repair ends. We reproduced that on real processes, with the only peer that has the older log away. No fix was built. Deleting the folder at a purge would drop the
second copy of entries that only one store has, and its files cannot be rewritten without a manifest. `a_purge_reaches_a_damaged_store_whose_repair_has_not_ended` is expected to fail.
