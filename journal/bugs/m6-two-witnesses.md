# M6: One old disk that never voted stalled or stopped the intact replicas

**How it showed.** One replica was started on an old copy of its disk, and met a peer that had been cut off since the copy. After the next
restart, intact replicas raised the alert of a fork against each other and committed nothing, or exited with 65.

**Cause.** Two accounts of a disk counted as two *lives* of it if both had votes from beyond the point at which they part. But two honest
witnesses have exactly that, once one of them has also heard of the old disk's new run: both remember the same lost votes.

**Fix.** Two lives need a run that *voted* although it found fewer votes than an earlier run had made (`have_two_lives`).

**Tests.** `two_witnesses_to_the_same_lost_votes_are_not_from_two_lives`,
`two_witnesses_to_an_old_disk_that_never_voted_again_do_not_take_each_other_for_a_copy`.

**Cost.** None.

**Attacked.** The rule was read, and the three cases that first showed the bug were run again. The seeds with copied files in [L1](l1-old-copy.md) raised no false alert of a fork. Nothing was found.
