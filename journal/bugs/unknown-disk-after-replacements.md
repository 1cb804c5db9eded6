# A disk that nobody knew waited for ever for voters that had been removed

**How it showed.** [Signed lists](../signed-lists.md) gave the 300 histories of `no_other_history_of_the_world_with_the_removed_member_stalls` new courses. In history 16 replica 4 never came back, though all links had healed.

**Cause.** Its disk was old, so it took a new ID, and it was down before any peer had heard of that. On its return all four peers said that they could check neither its log nor its disk.
It gives up its data on that word only from a majority of the voters, and it counted by its own list of four, with itself and a removed member on it. Two could answer, and three were needed.

| option | verdict |
|---|---|
| Count by any peer's list | A copy of the cluster that has shrunk to one voter could make a true disk give up its data. Not built. |
| **Count by a peer's list too, if the roll call has confirmed those peers, and they are as many as a majority of our own** | Chosen. |

**What remains.** If the cluster has shrunk so far that the peers are fewer than that, such a replica still waits, and must be emptied by hand. It takes an old disk, a crash before
any peer has heard of its new ID, and a shrinking during that absence.

Test: `a_disk_that_has_voted_gives_up_its_data_to_a_confirmed_majority_of_later_voters_that_do_not_know_it`.
