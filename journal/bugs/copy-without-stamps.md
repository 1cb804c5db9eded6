# A copy without its stamps passed for a folder that never had any

**How it showed.** Two of three acknowledged an append. One's folder was put back from a copy whose `born-*` files had been deleted. It made a majority with the third, and a linearizable read gave the old value.

**Cause.** [The stamps](l1-old-copy.md) were the only evidence that there had been stamps, and a folder from `init` or 4bda1e4 honestly has none.

**Fix.** The head of the WAL's newest segment has version 2 if the folder has stamps, and version 1 if not. A WAL that says 2 and has none is a copy.

- No honest folder gets there. The head is written only after a stamp is synced, and a stamp is removed only after its successor is. It shares a sector with the marks, so no crash tears it.
- The head is overwritten in place, so a full disk takes it. Where even that needs room, the start goes on, and the head is written before the next record.
- A start that gets no stamp, for lack of birth times or of room, claims none. A copy that gets none goes back to version 1 after its doubt or its `vouch` is synced, so it is doubted once.
- A record would need room, and would have to outlast trimming. The identity file would outlive a WAL that is set aside, and then claim stamps that are gone.

**Tests.** `an_old_copy_cannot_help_to_forget_an_append_though_its_stamps_are_deleted` and `a_copy_shows_though_it_leaves_out_the_stamps` failed before. The tests after the latter start an empty folder, an unstamped one and one like 9ee8435's
with a crash, a power loss, a full disk or a failed sync at each step, and without birth times. Tests that made a snapshot by deleting the stamps [now rename them](../relaxed-tests.md#snapshots-keep-their-stamps).

**Cost.** One more sync at a folder's first start. Earlier releases refuse a stamped WAL. Whoever deletes the stamps of a folder in use puts it in doubt.

**Not covered.** A copy that was taken before this release first started the folder, and has no stamps, is byte for byte an upgrade from 4bda1e4. Followers have [a mark of their own](follower-copy-without-stamps.md).

**Attacked.** Nothing broke. `no_fault_while_the_head_changes_loses_a_record_or_lets_a_copy_pass_without_its_doubt` changes the head in both directions, then rolls and trims segments, with a crash, a full disk,
refused overwrites or a failed sync at each step, and a kill or a power loss after it. Every acknowledged record stays, no original is doubted, and a copy is back at version 1 only with its doubt in the log.
That ran on the simulated disk alone, not on btrfs or ZFS. A disk that tears a sector would break the head's sum, as it would a mark's, and the WAL would be set aside as damaged.
