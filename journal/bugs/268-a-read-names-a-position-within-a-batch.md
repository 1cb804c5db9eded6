# 268: A read at a batch's position can name a position within that batch

**Found by** an independent tester (a model), who checked a record against every promise, and by the independent check. Release 0.2.0 has it too.

**How it shows.** A batch has positions 1 to 3, and only its first key is in a stream or in a follower's prefixes. A read as of position 1 names position 1, where a node with the whole log names 3. The keys are right.

**Cause.** An entry says that its request goes on, and not how far. `Store::end_of_request` gives the last entry that the store holds.

**No fix was built.** A follower of prefixes cannot know that end: two logs in which the batch has two entries or three give it the same files. So each entry would have to carry its request's length, in a new format.
To refuse such reads would refuse most reads of the past at those followers, although their keys are right. A replica's streams do know the ends of their requests, so a fix for those alone is possible.

**Test.** `a_read_at_a_batchs_position_names_its_last_at_a_node_that_lacks_that_entry` is expected to fail.

## In release 0.4.0

Fixed by [the redesign](../points-between-requests.md), which puts the request's length into each entry. That was not enough: a request of which a node holds no entry needs a table at the replicas. The expected failure passes, and `a_position_of_other_keys_batch_stands_for_its_end_or_a_cut_off_follower_refuses` is new.
