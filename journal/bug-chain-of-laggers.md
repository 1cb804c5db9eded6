# A lagger that hears only laggers stalls a star or a chain (open)

**How it showed.** In two of 260 long seeds, four of seven were linked only as a star or a chain, and one that was far behind heard only a neighbour that was as far behind. While
that neighbour's copy stood still, the star committed nothing for 50 s, and the chain only after gaps of 1, 3, 7 and 27 s. In the player, where the copies do move, appends waited for up to 11 s.

**Cause.** Traced in the star. A replica votes across missing batches once a peer says that it has applied them, but a status tells only what its sender has applied. So the far
replica took itself for current. It proposed in slots that were long decided, asked for batches that nobody had kept, and gave no vote in the slot that the others needed.
That lasts until its neighbour has copied the state.

**Test.** `a_chain_commits_while_three_of_its_four_copy_the_state` is expected to fail. The long seeds link the majority as a mesh, unless `--shape` is given.

**A cure.** Let a status pass on the furthest cut that its sender knows to be applied anywhere. That changes the wire, and has not been tried.
