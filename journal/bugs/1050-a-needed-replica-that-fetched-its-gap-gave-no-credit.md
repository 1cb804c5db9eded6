# 1050: A majority refused every append while one of it fetched a long gap

**Found by** a tester (a model), in [the run of all the testers' cases](../runs-for-0.4.0.md). Release 0.3.0 passes the same steps.

**How it showed.** The case of [M2](m2-copying-replica-gave-no-credit.md) no longer got past its set-up, which waits for a replica to copy the state. That looked like an outdated
script. With only that wait changed, it failed in earnest: one replica of three was dead, another had returned 200 MB behind on a link of 20 Mbit/s, and appends of one byte got `BUSY` for
as long as we watched, which was 41 s. A lock of 30 s was lost.

**Cause.** A peer's history now stretches to 320 MiB, so the replica fetches its missed slots where 0.3.0 copied the state. A report of free space gives credit for four units beyond its
slot, which is 150 MB on those disks. M2's cure let a store that *copies* report from its peer's slot. One that fetches still reported from its own, and so gave no credit once the
dead replica's last report had expired.

We first suspected admission, since the log of slow requests said "queueing for the links, which are full". It says so whenever admission holds appends back. But barriers,
which need no credit, were committing ten times a second in 50 ms each.

**Fix.** A store that lags, and that the majority needs, reports as a copying one does: from its peer's slot, with the size of the peer's keys taken off its space. That is as safe,
since it turns to a copy if the slots do not fit.

| other cure | why not |
|---|---|
| Every store that lags reports so | Its own keys count twice, so a hiccup could make a half-full disk look low. That is also why the rule asks for four units of room beyond the reserve. |
| More credit for each report | The bound is what keeps a dead voter's report from standing in for a disk. |
| Copy the state whenever the gap is longer than the credit | A copy of a large state takes far longer than the gap. |

**What is left.** A needed disk that could not hold a second copy of the keys gives credit only once it is within four units of the log's end. That is 150 MB on a small disk, and about 900 MB on one of 100 GB.

**Tests.** `a_bare_majority_commits_while_one_of_it_fetches_a_long_gap`, in the player, and `a_needed_store_that_fetches_its_missed_slots_gives_credit_from_its_peers_slot_if_its_disk_is_roomy`.
