# M16: A slow source, and forged slots (open)

These were found by reading. Each now has a test that reproduces it, and is expected to fail. No cure has been tried.

**A source that trickles is never passed over.** That is true of a catch-up's rows, and not of its entries, which are hedged. The rows
come from the first peer, a page at a time, and only a failed request demotes it. In `a_source_that_trickles_is_passed_over` one of three
sources takes 9 s for a reply and the others 10 ms, and the copy takes 99 s. A cure is to hedge a late page, for which the transfer needs a clock.

**A replica that is behind accepts a removed member's forged slots.** In `a_removed_member_cannot_forge_a_slot_for_a_replica_that_missed_the_removal`
it applies a command that no other replica has. It needs a hostile holder of that member's key. A replica believes any one member's word that a slot is
decided, so a cure needs a majority's word or signatures, and a change of the protocol.

The one failure of `a_dead_member_is_replaced_and_answers_nothing_if_it_returns` is still unexplained. It left no output, and we did not try to repeat it.
