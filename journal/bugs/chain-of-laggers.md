# A lagger that hears only laggers stalls a star or a chain

[Tunnels](../tunnels.md) have since fixed this, and its tests pass. The rest is as it was written before.

**How it showed.** In two of 260 long seeds, four of seven were linked only as a star or a chain, and one that was far behind heard only a neighbour that was as far behind. While
that neighbour's copy stood still, the star committed nothing for 50 s, and the chain only after gaps of 1, 3, 7 and 27 s. In the player, where the copies do move, appends waited for up to 11 s.

**Cause.** Traced in the star. A replica votes across missing batches once a peer says that it has applied them, but a status tells only what its sender has applied. So the far
replica took itself for current. It proposed in slots that were long decided, asked for batches that nobody had kept, and gave no vote in the slot that the others needed.
That lasts until its neighbour has copied the state.

A second cause showed once that was cured. A question was passed on only to the voters that its asker had not heard. A replica that keeps up then asks for itself, but one that lags knows nothing of the slot. So in a chain, once the
third replica had answered, nothing reached the fourth any more.

**Mended in part.** A lagger passes a question to all its peers, at once if it is news, and hands each new vote back to the asker. It also passes on the votes of disks that its old list of members does not name.
`agreement/tests/questions.rs` shows that. The first cause remains.

**Tests.** `a_chain_commits_although_its_second_replica_never_ends_its_copy` and `a_star_commits_although_its_centre_is_still_fetching_old_slots` are expected to fail.

**In sweeps.** At `d4c6884`, 13 of 1,000 long seeds met it (from 93006500, and from 94006500 with `--copied-files`). They freeze the copies, so they end as stuck, or as a storm. In each, some lagger's neighbours are all laggers.
In seed 95006524 entries did commit, but the far lagger reported room only for its old slot, so the majority's credit was not renewed.

**What failed.** Laggers passed on the furthest slot and cut that a peer had applied, and others voted across those batches on that *hearsay*. It cured both tests: stalls that had lasted as long as the faults took 3 to 7.5 s.
But it let one misled lagger [mislead all the others](hearsay-spread-a-false-log.md), so it was undone. A safe form would have to carry its teller's members, and evidence of the history that it speaks of.

The hearsay was first a field of every report. That one byte moved the history of `thin_neighbours_that_hold_a_batch_do_not_delay_its_fetch` from 2.24 to 3.13 s, where its limit is 3. With none of the new rules in force,
twelve seeds of that attack took from 2.10 to 3.13 s, so [any change can make it fail](restart-beside-thin-replicas.md).

Two tests of the seeds failed on one version of this fix, and both were traced on that version. Seed 1606 showed [an older bug](vote-asked-for-without-end.md). `spilled_ranges_keep_every_promise` kept every promise, but read 40 shelves back
where it wants 100. That was [luck, and the test's fault](../relaxed-tests.md#the-count-of-shelves).

[Two more things are slow](chains-are-slow.md), and the first test of this bug now stands for one of them.

**Attacked,** while the hearsay was still in. A question that came round 100 times was passed on once in each retry delay. At `e5b60d3` we swept three times 1,000 fresh seeds, each with 500 long ones and 300 twins: from 91006300 as they are, from 91016300 as chains and from 91026300 as stars.
One star failed, for [a bug in the copy](copy-passes-over-its-only-source.md). With these fixes, 200 seeds from 91036950 passed with `--copied-files`, and 99 of 100 with small disks from 91048000. [The other](deletes-busy-beside-other-files.md) has one replica, and fails without them too. No seed has a lagger that is misled.
