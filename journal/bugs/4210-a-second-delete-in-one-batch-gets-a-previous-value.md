# 4210: A key's second delete in one batch can get a previous value

**Open.** **Found by** an independent tester (a model), who tried to break the proxy's fixes. It was found too late for an expected failure.

A native batch deletes a key twice. In etcd's watch with `prev_kv`, the second event has no previous value at a replica if it is live, and the old value if it is from the past or at a proxy. At replicas that difference is new in 0.5.0. etcd's own API cannot make such a batch.

**Cause.** `changes_of` gives the value from before the revision, while the store stops at a delete of the same revision. An untried cure is to give none after an earlier delete of that revision.
