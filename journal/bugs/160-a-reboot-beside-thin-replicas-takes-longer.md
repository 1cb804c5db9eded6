# 160: A reboot beside three thin replicas takes about a second longer

**Found by** the player's test `three_thin_replicas_delay_a_reboot_of_the_others_only_by_its_wait`, after clusters of any size had begun to [wait 3.2 s for later members](../restored-founders.md). It is fixed at cluster version 4.

**How it shows.** Four of seven lose power while the other three have thin links. Beyond the grace of 7 s an append waits 4.30 s, where the test allows 4. Every promise is kept.

It is no accident of one seed. These are the longest waits beyond the grace, estimated from the player's p99 for each second:

| seed | release 0.3.0 | now | now, with `LATER_MEMBERS_WAIT` at zero |
|---|--:|--:|--:|
| 29, the test's | 2.6 s | 4.3 s, by the test | 1.7 s |
| 1 | 3.3 s | 4.0 s | 3.2 s |
| 2 | 3.1 s | 3.9 s | 3.4 s |
| 3 | 3.2 s | 4.5 s | 2.9 s |

**Cause.** The last column shows that it is that wait. How is not traced, since the wait ends long before the grace does. The four used to vote from their start, with the quorum of all voters.
They may then have fetched the batches that only the thin replicas hold, or decided small slots with them, before a backlog had built up.

**Fix.** From cluster version 4 on a waiting disk votes at once, and asks for a quorum of more than all voters until the 3.2 s are over. So nothing can be decided sooner than before, but the first slots are opened while they are still small.
The test's two plays now wait 3.06 and 2.45 s. A disk that a calling peer disowns still does not begin to vote. Version 3 would clamp that quorum to all voters, so there the disk stays silent, and the slowdown remains until the raise.

**The first version reopened 124.** Three restored founders now reported that they voted and were idle. The gate takes an idle majority as proof of being up to date, so it never admitted the later members, and
`three_founders_of_seven_that_are_restored_together_form_no_second_cluster` failed. So wherever a majority's word is evidence, a disk that still waits does not count (`Status::is_counted`).

**An option that we rejected on paper:** skip the wait if any voter is proven. A founder that has been cut off since before the cluster grew is proven too, and would form a second cluster with two restored ones.

**Tests.** The player's test, unchanged. `any_number_of_voters_that_have_all_rebooted_give_later_members_time_to_dial_them` now runs at both versions, and shows that nothing is decided during the wait.
