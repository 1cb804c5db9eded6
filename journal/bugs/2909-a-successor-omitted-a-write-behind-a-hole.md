# 2909: A successor omitted a write that its survivor held

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Short-lived clients each made one write, and the survivor missed some. For nearly every hole, the first write behind it was neither applied nor listed.

**Cause.** A batch did not say whether its first piece began a command. Such a piece may be the end of a user's value that looks like a request, so it counted only if its client was known from elsewhere.

**Fix.** From cluster version 5 a batch says so. In a WAL from version 4, every proposal that a survivor has seen now shows where a command ends, and not only the likeliest of each slot. A request that is still unproven is listed, its key is named and its value is saved, but it is not applied. [The design](../open-keys.md).

**Cost.** 8 bytes in each batch that has commands, with the time that [1180](1180-guesses-came-lane-by-lane.md) needs.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it`, `a_batch_that_says_where_it_begins_leaves_no_doubt_behind_a_hole` and `the_end_of_a_value_is_never_applied_as_a_request`.
