# A sound replica that was late passed on a faulty peer's outcome

**Found** first by [making a rare order certain](../races-in-tests.md), and then called a limit. An independent tester (a model) showed it on real processes, with a replica that was 40 ms late.

**How it showed.** One replica of three miscomputed, and refused a write. A sound replica had not yet applied that slot, took the refusal that the faulty one forwarded, and told its caller "not written". The majority wrote it.

**Cause.** The first outcome from any peer was believed. The reason given was that a bare majority may have only one replica that can apply the log. That is true only there, and the rule held everywhere.
The test of forks had been made to pause the faulty replica, which hid it.

**Options,** all judged on paper. Always asking for two opinions stops a bare majority with one current replica. Asking for two only of a refusal leaves wrong positions and false successes. A fixed wait for a second opinion adds that wait to each append of such a majority.

**Fix.** An outcome counts once two peers have sent the same one (`replica/src/outcomes/opinions.rs`). One opinion does if, for a second, only one peer has been heard and kept up with the log. Our own start, pause or cut begins that second
anew, since the first peer to be heard is seldom the only one. One also does after 1.5 s without a second, for a peer that looks current while its store hangs. After two peers have disagreed, no single opinion counts for 10 s. The replica's own store answers as soon as it can, as before.

**What it costs.** Nothing at a replica that keeps up. One that lags answers at the pace of its second quickest peer. When its last but one current peer dies, its appends wait up to a second, once. No message has changed.

**A simulated run changed its course.** `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls` took 6,114 ms with the fix, against its limit of 6,000, and about 4,900 without. On five other seeds the slowest site took
4.5 to 5.5 s with it and 4.8 to 5.7 s without, so the fix does not seem to slow that scenario. In the slow run the first place passed to the peer that crawls. The test passes again since other fixes changed its course, which is chance: that stall is not cured.

**What is left.** If the only replica that can apply the log miscomputes, or the second is over 1.5 s later, its outcome is still passed on. The faulty replica's own clients get its results until it stops.

**Tests.** `a_replica_that_computes_another_result_stops_and_the_others_go_on` no longer pauses the faulty replica. It meets the bad order only now and then, so the tests in `opinions.rs` play each order. Those were written with the module, and the tester's case is what failed before it.

**The remainder is a limit**, part of [a replica that computes a wrong result](../../docs/guarantees.md#a-replica-that-computes-a-wrong-result). It was first listed as a bug, since a lagger could always wait for a second opinion.
But a bare majority may have only one replica that can apply the log, and its appends must complete. The lagger hears the same whether that one is right or wrong, as its own clients do.
`a_faulty_peer_is_believed_only_once_no_other_has_answered_for_the_whole_wait` asserts both sides of that limit.
