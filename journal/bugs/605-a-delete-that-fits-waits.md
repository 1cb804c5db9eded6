# 605: A delete that fits on every disk does not go through

**Open.** **Found by** the simulator's seed 8045, and by a second reader (a model), who saw that [the excuse made for that
seed](119-last-value-went-at-once.md) went beyond the manual.

**How it showed.** Other programs left three disks 33 KB above the threshold for deletes, and a delete of about 17 KB never
committed. The manual lets deletes wait only if a majority has too little for one. Nothing is lost or answered wrongly.

**Cause.** `space/credit.rs` divides the spare space among the lanes, so that all of them can spend their shares without hearing
of each other. One delete may take the whole share of its lane, but not those of idle lanes.

**Attempt.** No fix was tried. Letting one lane take more would let several overfill a disk together, unless the others first
give up their shares.

**Test.** `crowded_disks_with_room_for_two_deletes_take_one` is expected to fail. Each of three disks has room for the delete
twice. It does not commit in 60 s, and does once the files are gone. Seed 8045 now passes with no help from the operator. Nothing
was fixed for it, so that is probably chance.
