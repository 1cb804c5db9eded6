# Two moves that overlapped stopped the cluster

**Open.** Partly fixed. **Found by** an independent tester (a model), in random runs of operators' steps.

**How it showed.** a is moved and vouched for. b and c work without it, so it gives up its vote and its `vouch`, and catches up. Before it has a new vote, b is stopped, moved and vouched for. b then waited for a majority of vouched folders, and a needed b for its vote.
c heard a, so it took itself for connected, and its `status` blamed disks that hang.

**Cause.** A majority had been vouched for, but a's word was forgotten when it took a new ID.

**Fix.** The replicas that stay remember it (`agreement/vouches.rs`). Once the voters that wait for a move, and those that were vouched for and have no vote yet, are a majority, a voter that stayed marks its own disk as part of the move, and starts again.
That is the step which the operator had to take. A vouched disk now keeps its ID for 2 s after it has met a working majority, so that all hear of it.

Where that does not apply, `status` names the step. A voter asks for `vouch` if it hears a moved peer and no majority *with votes*, and the reasons for slowness name the voters that have lost theirs.

**Why nothing is lost or reordered.**

- If the operator's words are true, every disk that votes in the new history has all its votes, under its old ID. Quorums are the same as before, and a counts as one lost disk.
- A disk that joins keeps its registers, its counts of the others' votes, and any need for a proof after a reboot.
- If the words are false, it takes a majority of them. Such a majority could already begin a history and make c give up its data, by starting together.
- A word does not count if the disk lacks votes that c remembers, or once a disk with that ID has been heard without it. Both show a copy whose source has run on.
- The process that decides to join stays on its old side. The next takes no append until the move is applied, so positions jump as after any move. Only a disk with an operator's word asks for the move, and those that join are never a majority.

**What it costs.** A minority that is vouched for returns 2 s later. No format has changed.

**Rejected.** If a kept its old ID, a staging copy that dials the original's addresses would vote there beside the true member. If a kept its word itself, that would have to outlive the WAL that it may give up, and hellos would need a new field.
If c joined on b's word alone, one staging folder beside one emptied disk could replace the log.

**What is left.** The words are kept in memory. So c needs a `vouch`, which its status asks for, if it has restarted or was away since a's move.

So does a majority of which only a minority was vouched for, and no protocol can avoid that. Of five, let 0 and 1 be moved in this way while 4 is down. In a second world, 0 and 1 were copied for staging, and their originals go on committing with 4, out of reach of 2 and 3.
The four hold the same bytes and hear the same messages in both, and must not commit in the second. `a_second_move_may_begin_before_the_first_replica_has_its_vote_back` plays that, and is still expected to fail.

**Tests.** `those_that_stayed_join_a_majority_that_was_vouched_for_one_after_another`, `two_of_three_replicas_may_be_moved_at_times_that_overlap` and `a_replica_that_one_moved_peer_needs_asks_for_a_vouch_although_it_hears_an_empty_one`.
The guards have `nobody_joins_a_move_on_the_word_of_a_copy_whose_source_has_run_on` and the test after it. The simulator's seeds draw no moves that overlap. The tester's three other stalled runs were not traced.

**The third argument above was wrong**, and the fix could lose an append: see [136](136-a-replica-joined-a-staging-minority.md). A replica now joins only if every possible majority needs it.

## Why 0.4.0 has no cure

Without a mark of retirement the two worlds above look alike, so there is none. With one, [508](508-stalls-around-moves.md#a-cure-for-a-move-that-is-known-to-be-one) has a design and the reasons against it.
Keeping the words over a restart is possible, but would put an unchecked word in the WAL to save a `vouch` after a restart between two overlapping moves.

## What a user still meets in 0.4.0

- **Moves that overlap** (514) can need a `vouch` for the replicas that stayed too, as their status then says. That happens
  if only a minority was vouched for and the majority needs one of those, if fewer than three of seven have given up their
  votes (136), or if those that stayed have restarted meanwhile.
  Wait for `/readyz` between moves. A cure of the first two could lose data, since the moved replicas might be a clone.
  `a_second_move_may_begin_before_the_first_replica_has_its_vote_back`
- **Once, after overlapping moves of five, `status` advised starting voters that were running** (514). A `vouch` for all
  cured it. It has not been reproduced, so there is no case to test.
