# A survivor's last backup lacked appends that it had acknowledged, and had in its WAL

**Found by** an independent tester (a model), following the runbook for a lost majority.

**How it showed.** All three replicas crashed, and two disks were gone. The survivor gave `backup --stale --unverified`. The restored cluster lacked the last appends that the survivor itself had acknowledged, though their bytes were in its WAL.

**Cause.** An append is acknowledged once a majority has synced its *votes*. Nothing waits for the record of the decision, since any majority can find that again. A lone survivor cannot, so it applied only what it knew to be decided, and the backup was its store.

| option | why not |
|---|---|
| Acknowledge only once the decision is synced here | Two more syncs for every append, and one slow disk would hold up its clients. It saves only what this one replica acknowledged. |
| Write the decision at once, and do not wait | It narrows the window and does not close it. |
| Let the survivor apply its guess | A wrong guess forks its log, and the other disks may yet come back. |
| **Apply the guess to a copy of the store, and back that up** | Chosen. The others were rejected on paper. |

**Fix.** With `--unverified`, a replica that has met no majority since its start imports its own export into `backup.draft/`, applies what its WAL holds beyond that, and exports the copy (`agreement/salvage.rs`). The open slots come first, with the values that it voted for.
Then come the rest of each lane's batches, since a disk that was slower than the others may have a batch without the vote. That also saves what *other* replicas acknowledged with its vote.

**What it costs.** Nothing for an append, and no format has changed. Such a backup needs room for a second copy of the store. Without room it fails and says so, and `--partial` takes it without those appends.

**What is left.** The last few entries are a guess that nobody can confirm. They may include appends that were never answered. If a slot was decided otherwise than this replica voted, or it never voted there, they may be in another order than the lost log's,
and a condition among them may come out differently. What never reached the survivor's disk is gone. The guess [gets new positions](250-a-guess-took-a-confirmed-position.md).

**Tests.** `the_last_backup_of_a_survivor_that_has_crashed_too_has_all_that_it_acknowledged` failed before: it restored the last value but one. `voted_slots_come_first_and_then_the_rest_of_each_lane` holds the order.

**What is left is a stated limit**, since the WAL is the same whatever the lost majority decided. `backup` and `restore` now [list the guessed requests](../listing-a-survivors-guesses.md), and two passing tests assert the limit.
