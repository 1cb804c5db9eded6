# 2502: Stalled backups refused all others

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** One service opened two backups at each replica and read nothing. Nobody else got one, also after that service had lost its right. The exports kept deleted files open, with values that were purged since.

**Cause.** The right was checked when the client took a chunk. The turns were one semaphore, and an export's thread waited without limit, even to deliver an error.

**Fix.** All four kinds of export now send through one outlet, whose thread checks the right while it waits. An error has a reserved place in the queue.
A caller that finds no free turn takes that of an export which has stood still for 20 s, or else of a service that has at least two more. An export that stands still for 20 s also ends once there is a later purge.

**Rejected.** Ending every export that stands still. An upload to a bucket pauses for minutes on a thin link, and harms nobody. For the same reason an archive's snapshot gives way to a purge only after ten minutes.
A turn for root alone would have left every other service locked out.

**Cost.** A service's second backup at one replica can be ended by another service's first.

**Tests.** `backups_that_are_not_read_end_with_their_right_and_lock_out_no_other_service` and `a_turn_is_taken_from_a_service_that_has_all_or_from_a_stalled_export`.
No test waits out the 20 s before a purge.
