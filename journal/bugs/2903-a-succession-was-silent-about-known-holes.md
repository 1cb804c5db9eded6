# 2903: A succession was silent about writes that it knew to be missing

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** The survivor had missed ten writes, and held a later batch and decision. `restore --succeed` kept the later write, exited with 0, and stopped the survivor for good.

**Cause.** The holes were computed, and served only the order.

**Fix.** Every batch that any record shows to have been sent, and that no survivor has, is counted and reported, as are positions that only the archive's restrictions show. With survivors, the command then founds nothing until it is given `--accept-doubts`. [The design](../open-keys.md).

**Cost.** A second run of the command after most losses under load. A missing batch may have held nothing, and one that an archive covers may be reported if no survivor knows a decision near the archive's end.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it`, `a_batch_is_missing_if_any_record_shows_that_it_was_sent_and_the_state_may_lack_it` and `no_survivor_stops_until_the_open_keys_are_accepted_and_their_values_are_saved`.
