# L4: A low disk trimmed acknowledged entries

**How it showed.** Another program borrowed space on three disks for 20 s. Every replica deleted half of a log that was well within its retention.

**Cause.** Three rules trimmed for space. Upkeep trimmed a low disk down to one unit. The retention was cut to fit the *capacity*, which falls
when others take space. And a catch-up on a low disk dropped all but one unit of the entries that it had to copy.

**Fix.** The first and the third rule are gone. The retention is fitted once, at start, to the file system's size. `storage.reserved_bytes` no longer
lowers it, since a mistyped reserve would have destroyed the log. `DISK_FULL` names the three ways out, and says what each frees.

Removing early trimming opened one trap, found by reading. On a disk of 3.8 GB, long keys can make it low while the log is under half of its retention.
Deletes of absent keys would then use up the reserve, and nothing would give it back. So the keys must now leave room for the whole retention.

Fresh seeds found two more waits that early trimming had hidden:

- The tail of a catch-up repeats the live values in it, so a disk that holds the keys and the log could not copy them (seed 41018055). Where both may not fit, the tail now
  takes the place of the segments that it repeats. Skipping the tail would have left entries on one disk alone.
- A backfill waited while the disk was nearly low, which now can last (seed 41018744). It goes on while there is a unit to spare: `a_disk_that_stays_nearly_low_gets_its_log_back`.

**Tests.** In `crates/disk/store`: `a_low_disk_keeps_its_log_until_the_retention_is_lowered`, `a_catch_up_on_a_low_disk_drops_none_of_the_entries_that_it_must_catch_up`, `a_disk_that_holds_the_keys_only_once_can_copy_them_with_all_of_their_log`
and `keys_may_not_take_the_room_that_the_log_has_yet_to_grow_into`. On processes: `full_disks/retention.rs`. The seeds now check the retention of every store at every
checkpoint. On the old code 91 of the seeds 8000 to 8099 fail that check.

**Cost.** Other programs' files keep `DISK_FULL` in force until an operator acts, and deleting keys does not free the values that are in the retained log.
A replica whose disk is crowded falls behind sooner, and more often has to discard its store.

**Attacked.** Two holes were found and closed: [a start in a crowded pool](shrunken-pool-trimmed-the-log.md) still trimmed, and
[disks without a free byte](full-disks-named-ways-that-fail.md) named ways out that could not work. Discards held. On processes, 3, 5 and 7 replicas were crowded in turn and killed, also beside replicas
that had yet to backfill. After 39 discards every replica had every acknowledged entry. A discard needs a majority of the others to have the log as well as the state, and the seeds now check that entry by entry.
1,000 fresh seeds of small disks passed.
