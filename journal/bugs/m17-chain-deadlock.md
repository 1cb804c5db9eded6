# M17: A majority that was linked as a chain deadlocked in one slot

**How it showed.** In the simulator, four of seven replicas that were linked only as a chain never finished a slot whose round
had been cut off, in either mode.

**Cause.** In phases 1 and 2 the proposer counts a register only if it has the proposer's own best proposal. The list of unheard
voters, which is what neighbours relay, went by the step alone. So a register from before the best proposal had spread was
useless to the proposer, and yet nobody asked for a newer one.

**Fix.** Both use one predicate, `Register::replies_to`.

**Tests.** `a_chain_asks_again_for_a_register_that_lacks_the_best_proposal` and `a_chain_finishes_a_split_opening`. Both were stuck without the fix.

**Cost.** A stuck proposer asks for a few more registers.

**Attacked.** In 21,000 draws, seven replicas lost messages at random for up to 80 turns, in both modes, and four were then left as a chain or a star. Each slot in which one of the four had voted was finished.
Without the fix, 2 of 15,000 were stuck, which is too few for the draws to earn a place in the suite. The shared predicate is the proposer's old one, so what decides a slot is unchanged.
