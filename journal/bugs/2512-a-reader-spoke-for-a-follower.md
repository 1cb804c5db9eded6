# 2512: A reader made `wait` succeed for a dead follower

**Fixed.** **Found by** an independent tester (a model), on real processes.

**How it showed.** A service with only `read` copied a dead follower's row from the list, raised its position, and reported it as a follower below itself.

**Cause.** A row was known by its name, address and ID, and the list shows all three.

| option | verdict |
|---|---|
| No deeper row replaces a direct one | A follower that moves from a replica to a hub would stay silent, and the reader could report to another replica. Rejected on paper. |
| Take rows only from a caller that is being fed | Any reader can subscribe. Rejected on paper. |
| Show only a hash of the ID | It has 32 bits, and a new ID would list each follower twice. Rejected on paper. |
| **A secret in each report, of which lists show the hash** | Chosen. A copy makes another row, and the real one stays behind. |

**Cost.** Nine bytes a row, so the test of a report's size now allows 110 where it allowed 100, and a file in the follower's folder. A hub of release 0.4.0 drops the secret, so a follower that moves behind one counts as behind until that hub is upgraded.

**What stays.** Whoever may run a follower can invent followers, and so meet a `--fraction` below 1. A hub can speak for those that have reported through it, and anybody for a follower of release 0.4.0.

**Tests.** `a_reader_of_the_list_cannot_speak_for_a_follower_and_its_hub_can` and `a_row_without_a_seal_replaces_one_with_it_only_if_the_follower_or_its_own_hub_has_brought_it`.
