# A backfill takes nothing from a peer whose epoch it has forgotten

**Fixed** by [the hash chain](../hash-chain.md), which merges old epochs and no longer drops them. The rest is from before that.

**How it showed.** Seed 91008797 at `e5b60d3` stuck, with three unequal disks in the symmetric mode. Replica 2 was emptied, and only replica 1 still had the older entries of its retention. Replica 1 was behind, and had no room for a copy beside its store.
It could not discard that while replica 2 lacked those entries, and replica 2 never fetched them. The two that were current went on committing.

**Cause.** [A transfer keeps to one history](transfer-changes-history.md), so it looks up the head of a source that is behind in its own epochs. Replica 2 had forgotten that one: the seed remembers 12, where a real replica has 87,500.
Each reply then counts as none.

**Test.** `a_source_that_is_behind_by_more_epochs_than_are_remembered_gives_the_backfill_what_it_has` is expected to fail.

**Tried.** Letting a forgotten epoch pass. The seed and the test then pass, but a copy of the cluster that is as far behind would pass too, and a log of two histories is worse than a wait. The source would have to prove its history
by something older that both still know, as the handshake does.
With that change `a_backfill_takes_nothing_from_a_copy_that_is_behind_level_or_ahead` ends with keys of both histories.

**Rejected, by reading.** Nothing in the present formats can stand in for the epoch. Another peer has forgotten it too, since all remember equally many. The live values that the receiver holds prove only themselves, and there may be none.
The handshake vouches for a peer when the backfill begins, but a reply names no run, and the address may lead to a copy by then. Naming the run would change the transfer protocol. Letting the peer discard its store would lose the entries.
