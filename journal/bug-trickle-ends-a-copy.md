# A slot that trickles in ends a copy of the state (open)

**How it showed.** With processes, the centre of a star lagged by 1,700 entries. It began a copy seven times, gave each up after about 3 s, and two of its leaves had no answers for 23 s. In the simulator, a replica that returned
during [M3](bug-m3-copying-voter.md)'s long case, before its causes were fixed, stopped a transfer about 40 times in 130 s.

**Cause, by reading.** A copy is given up as soon as the store's next slot is at hand (`should_abandon`), and a store that has moved on takes nothing that was staged for where it stood. The next copy begins a retry delay later. Neither run was traced to this rule.

**Test.** `a_slot_that_trickles_in_does_not_end_the_copy_of_a_replica_that_stays_far_behind` is expected to fail. It shows the rule, and not the stall.

**Toward a cure.** None was tried. The rule cannot just go: the peers that are ahead may be unable to serve, and be waiting for this store. A copy could be kept while it is receiving entries and its replica stays far behind, for which the drivers must
report its progress. Or each copy that follows an abandoned one could be kept for twice as long.
