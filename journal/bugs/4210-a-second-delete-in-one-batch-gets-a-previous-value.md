# 4210: A key's second delete in one batch can get a previous value

**Fixed.** **Found by** an independent tester (a model), who tried to break the proxy's fixes.

**How it showed.** A native batch deleted a key twice. In etcd's watch with `prev_kv`, the second event had no previous value at a replica if it was live, and the old value if it was from the past or at a proxy. etcd's own API cannot make such a batch.

**Cause.** `changes_of` gave the value from before the revision, while the store stops at a delete of the same revision.

**Fix.** No event after a delete of its key in the same revision has a previous value, which was a replica's answer in 0.4.0. It costs a hash of each delete for watches with `prev_kv`.

**Test.** `of_a_batch_that_deletes_a_key_twice_only_the_first_delete_has_the_previous_value`.
