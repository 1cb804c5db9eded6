# A batch that no slot covered kept a WAL from being freed

**How it showed.** Seed 83008215 stuck with seven equal disks and a bare majority. One replica's store was current, yet its WAL held 385 KB of 524, and it had no room to vote.

**Cause.** Eight batches of its own had waited for a slot through three seconds of faults. The WAL is freed from its oldest end, so they kept all that came after them, though that had long been retired. Only batches behind a gap were ever written again.
The slot that covered the eight at last also named batches for which there was no room.

**Fix.** Once the oldest undecided batches keep more than a quarter of the WAL's remaining room, they are written again, if that fits and frees twice what it writes. The old records go only when the new ones are synced.

**Test.** `a_batch_that_no_slot_covers_does_not_keep_a_small_wal_from_being_freed`.

**Cost.** On a disk that is nearly full, up to half as many bytes again in the WAL. None on a disk with room.

**Attacked.** Only a nearly full WAL reaches this code. So in one build every other trim wrote the undecided batches of under 20 KB again, whatever that freed. 660 fresh seeds passed, 60 of them on small disks, with over 5,000 crashes, under the check that
[a batch stays while a vote names it](l10-restart-dropped-voted-batches.md). By reading, nothing is dropped, and the old record is released only behind the sync of the new. No crash was aimed at the moment between the two.
