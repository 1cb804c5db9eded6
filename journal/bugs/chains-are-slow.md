# A chain is slow after a restart, and a lagger passes on no outcomes

[Tunnels](../tunnels.md) have since fixed this, and its tests pass. The rest is as it was written before.

The first two remained while [the chain of laggers](chain-of-laggers.md) was cured, by a fix that has been undone. Their figures are from then.

**A chain that restarts answers after 6 to 8 s.** `a_chain_commits_while_three_of_its_four_copy_the_state` allows 3 s, and is expected to fail. It takes 6 s, where it took 9.5. A chain in which nobody lags took 7.6 s.
A replica that hears no majority [waits 2 s](m16-members-and-slow-sources.md) after its start, and the end of the chain began 2 s after its neighbour. Then nobody in a chain of four takes itself for connected, so the dead first proposers are passed over
one at a time. No cure was tried: the first wait guards against forged slots.

**A long chain is slow all the time.** Votes move about one hop in each retry delay. In seed 95000312 seven of thirteen form a chain with round trips under 30 ms, and none lags. Slots came up to 11 s apart, and an append under load took 39 s.
In seed 95007959, a chain of six of ten with 30% loss, they came up to 38 s apart, and an append took 88 s. Both seeds fail, and pass if given more work and time.

**A lagger that hears only laggers answers no append.** Its appends commit, but outcomes go only from a store that has applied them straight to their owner. They wait until a neighbour has caught up, or the client goes elsewhere.
`a_replica_that_hears_only_one_that_copies_answers_its_own_appends` is expected to fail. A lagger could pass outcomes on, which changes the wire and has not been tried.

**A chain whose end has round trips of seconds needs too many of them.** One of four reaches only one other, over a link that jumps to a round trip of 6 s for 2 s in every 3.5. Commits then come in bursts, about 10 to 25 s late, so some callers give up after their 20 s.
With all its links, and the same jumps on each, no append waited over 17 s. A steady 6 s is much the same for the chain, where all links give 6.1 s. Which steps take that time was not traced.
`a_chain_answers_although_its_end_keeps_jumping_to_round_trips_of_six_seconds` is expected to fail.
