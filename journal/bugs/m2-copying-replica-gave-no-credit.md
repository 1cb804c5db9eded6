# M2: A majority that included a copying replica refused every append

**How it showed.** One of three replicas died just as another returned and began to copy the state over a thin link. Appends were refused
until the copy ended, and leases ran out.

**Cause.** A store that is behind gave credit from the slot that a majority of the *other* stores had synced. In a bare majority there
is no such majority, so that slot never moved, and all that had been spent since counted against the report.

**Fix.** Such a report already has the size of the furthest peer's state taken off its room. So it now names that peer's slot, if the disk
would not be low after the copy. A disk that would be low gives credit as before.

**Test.** `a_store_that_copies_a_peer_gives_credit_from_that_peers_slot_if_the_keys_leave_it_room`, where the append waited without the fix.

**Cost.** None was seen.

**Attacked.** By reading, for a furthest peer that is dead, and for credit that could be spent twice, and by playing the case again on processes. Nothing was found. A bare majority whose copying disk would
be low still gets no fresh credit, as in [F8](f8-a-small-disk-that-is-needed.md).
