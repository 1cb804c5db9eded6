# 2209: A source that was cut off hid that the log was trimmed

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** The replicas said `TRIMMED`, and the mirror then waited at its cut-off follower for as long as that lasted.

**Cause.** The subscription tried any other connected address, with no limit. One that is cut off has nothing to send, and never refuses.

**Fix.** The `TRIMMED` stands once the others have brought no progress for 5 s. That also covers a replica that is cut off or full. The time counts only from a wait that
was in vain, so a slow user does not use it up, and not while a large event is arriving.

**What else we tried.** By argument: passing over every failing address would give up the entries that a cut-off follower does have.

**Cost.** A consumer can be told `TRIMMED` although a node that stalls for 5 s still has its entries. It already was if that node was briefly disconnected.

**Test.** `a_mirror_that_is_trimmed_past_takes_a_snapshot_beside_followers_that_cannot_help` in all three languages, and
`a_source_that_is_cut_off_hides_that_the_log_is_trimmed_only_while_it_has_more`.
