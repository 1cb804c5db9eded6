# 605: A delete that fitted on every disk did not go through

**Found by** the simulator's seed 8045, and by a second reader (a model), who saw that [the excuse made for that
seed](119-last-value-went-at-once.md) went beyond the manual.

**How it showed.** Other programs left three disks 33 KB above the threshold for deletes, and a delete of about 17 KB never
committed. A batch of deletes got `DISK_FULL` in the same way.

**Cause.** `space/credit.rs` divides the spare space among the lanes, so that all of them can spend their shares without hearing
of each other. A delete could not have the shares of idle lanes.

**Fix.** From cluster version 3, its replica claims the price in its reports (`space/claims.rs`). The others set that aside, and say what
their lanes keep. Once all that report have done so, the delete may take the rest. Of several claims, the lowest member's goes first.

**What failed.** At first only a delete that exceeded its lane's whole share could use a claim. Once maintenance had freed more, the same delete
no longer did, and waited 4 s behind its own claim. Two of 500 histories of [507](507-seeds-that-stalled.md) showed that.

**Cost.** Such a delete gets `BUSY` for a round trip. A claim whose client has left narrows the other lanes for 4 s.

**Tests.** `crowded_disks_with_room_for_two_deletes_take_one` was an expected failure. New are `a_batch_of_deletes_that_fits_the_disks_is_not_refused`,
`deletes_that_fit_only_one_at_a_time_take_turns_and_fill_no_disk` and `a_claim_is_granted_only_by_every_peers_consent_to_its_present_size`.
