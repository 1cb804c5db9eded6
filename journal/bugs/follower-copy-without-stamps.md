# A follower's copy without its stamps was not in doubt

**How it showed.** A follower's folder was copied without `born-*`. Cut off from its sources, it answered stale reads with the copy's values.

**Cause.** A follower has no WAL, so [the cure for replicas](copy-without-stamps.md) did not reach it, and nothing else said that it had had a stamp.

**Fix.** Its note has version 4 if the folder has a stamp, and version 3 if not. The store saves the note atomically with the entries, so no usable copy lacks it. A folder whose note says 4 and that has no stamp is a copy.

- No honest folder gets there. The note is changed only after a stamp is synced, and a stamp is removed only after its successor is. Older notes claim none.
- A start that has no stamp, for lack of birth times or of room, claims none.
- A copy keeps its claim through restarts until a source has confirmed it. If it can get no stamp then, it drops the claim at its next checkpoint.

**Tests.** `a_followers_copied_folder_shows_though_its_stamps_are_deleted` failed before. `a_follower_that_has_lost_its_stamps_is_in_doubt_at_every_start_until_it_is_confirmed` follows a doubt to its end.
Those in `server/src/follower/doubt.rs` start an empty folder and two with a note of version 3, with a fault at each step, and without birth times.
Two more there confirm a copy that can get no stamp, for lack of birth times or of room.

**Cost.** Earlier releases refuse a stamped note. Whoever deletes a follower's stamps keeps it from answering until it reaches a source.

**Not covered.** A copy without stamps that was taken before this release's first checkpoint in the folder is byte for byte an upgrade.

**Attacked.** By reading only, and nothing was found. Changing the note adds no entry, so a full disk does not refuse it. A snapshot is installed with the note as it is then, and a copy's claim outlasts restarts.
A confirmed copy that gets no stamp, and crashes before its next checkpoint, is in doubt again, which costs only a source's word.

**Attacked,** with those two tests, and nothing broke. Without birth times the copy is in doubt again after a crash, until one checkpoint has passed, and is stamped at the first start that can. On a full disk it keeps its false stamps, or else claims none.
By reading, a stamp that found no room is not tried again before the next start. The tests note the outcome by hand, so the feed's own call for that was only read.
