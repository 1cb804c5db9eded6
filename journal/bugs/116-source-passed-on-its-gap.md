# 116: A source passed on its own gap to a replica that had lost its disk

**Found by** an independent tester (a model), among the faults of disks.

**How it showed.** Of three replicas, c had been away and was still backfilling. a lost its disk, copied c, and voted again.
Then b lost its disk, and with it the only copy of 30 MB of the log. The guarantees admitted this, but had a copied b, nothing
would have been lost.

**Cause.** A catch-up fetches every entry that too few stores hold. But a source left its own holes out of that, "since enough
stores held them" when it skipped them. One of those stores was the one that had since been lost.

**Fix.** Two parts, since b may be away during the copy.

- The catch-up also fetches the source's holes, for as long as too few stores hold them and a peer that answers has them. The
  receiver decides this from a number that replies already carried, so no message changes.
- A disk that has no vote asks for none while it lacks such entries. It does not wait for entries that every peer lacks, nor for
  those that one peer has trimmed and only a dead one may have.

Making the catch-up itself wait for b would be one rule in place of two. But a replica whose store alone is damaged keeps its
vote, and it and c would then be a majority whose stores cannot advance.

**The trade.** The vote comes later, so a second lost disk in that time now stops the cluster, where it used to lose old
entries silently. That is the same time as a copy from b always took. Voting at once and only refusing reads was considered,
but `status` would then call a disk a voter whose loss had not been made good.

**The damaged store went too early.** It was deleted once its successor served, though it might hold the second copy of entries
that the successor had skipped. It now stays until a majority of the stores has those, or one peer has them and the backfill
needs the room. It also stays while no peer has some of them.
`a_damaged_store_stays_while_its_successor_lacks_entries_that_only_one_store_has` failed before.

**What is left is a [stated limit](../../docs/guarantees.md#disks), and is not fixed.** A replica that lost only `store/`, and copied c while b was away, votes and serves during its backfill.
`/readyz` fails until that ends. The loss takes a majority of the disks within one repair, which is outside the fault model.
`a_lost_store_votes_during_its_backfill_and_is_not_ready_until_it_has_the_older_log` asserts the limit.

**Cost.** A new disk asks for its vote up to a second later, once its store has said what it skipped. Nothing on the path of an
append.

**Tests.** `a_source_does_not_pass_on_its_own_gap_once_too_few_stores_hold_that` and
`a_lost_disk_takes_no_vote_while_it_lacks_entries_that_only_one_store_has`. The first failed without the fix,
and the second was not run without it.

**Withholding that vote** was judged on paper, and not built. a and c would then commit nothing while b is away, and b's disk
would still hold the only copy. A new disk ID is worse: two replicas that took one at once would stop the cluster for good.
