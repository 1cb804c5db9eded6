# Two stalls that were each seen once, and that we could not bring back

Both were seen on real processes with crowded cores, before [copies moved to the links](../one-transport.md) and before [tunnels](../tunnels.md). Neither run's record was kept, so neither cause is known. We built each situation in the player, which has no shortage of CPU.

| seen | in the player | test |
|---|---|---|
| M20: four fully linked replicas, three of them copying, acknowledged nothing for 26 s | Each of the three has missed 25 MB, and their one source has 60 Mbit/s. They serve a second after their start, and then answer in about 300 ms while they copy. | `four_that_are_fully_linked_commit_while_three_of_them_copy_from_the_fourth` |
| M22: `weather` had a p99 of 8.8 s in a run in which the lab itself was 2.7 s late | Every process and the network stand still for 3 s. The slowest append takes 3.6 s, and 2 s later the p99 is 266 ms. Nothing is copied. | `a_cluster_that_was_frozen_for_three_seconds_soon_answers_as_before` |

So neither is shown to be fixed. The tests only say that the situation alone does not cause the stall.
