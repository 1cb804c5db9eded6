# F3: Two old stores waited for each other

**How it showed.** An emptied replica copied a peer that was behind. Neither had room for the new keys beside the old, and with all three replicas up no delete went through. Seed 77018127.

**Cause.** A store was discarded only if a majority of the other voters was strictly ahead of it. Each of the two needed the other for that.

**Fix.** A replica that the log has yet to name is among the minority that may be lost. It discards its store once one voter is ahead and has its log.

If only the *store* was lost, that replica keeps its vote. A few deletes then go through, but the two stores still wait for each other. So ties are broken too: stores are ranked by slot, then by how much of the log they hold, then by member ID.
A majority of the others must rank above the store that goes. They then still have all of it, and no two stores can go on each other's word.

**Tests.** `an_emptied_replica_that_has_copied_an_old_store_gives_that_up`, `of_two_voters_with_the_same_old_store_one_gives_it_up`, `a_store_is_redundant_only_below_a_majority_or_without_a_vote`.

**Cost.** A replica that has lost only its WAL may now delete a sound store that just one peer has too. It does so only after two copies have not fitted beside it.

**Rejected.** Letting any store go that began empty. One that was discarded by choice is no fault, and peers may have counted on its successor.

**Attacked.** By reading, and with 600 fresh seeds of small disks, whose 88 discards all passed the seeds' checks. Nothing broke. Stale reports make no cycle of the ranks, since a report only understates
a store until that store goes. A replica is ready only once its store has synced the slot that names its disk, so one that discards on a single voter's word still counts as a lost disk.
An entry may then be on that voter alone until the copy ends, as after a wipe. Not tried: a store that was discarded by choice, and whose successor copies a peer from before the replica joined.
