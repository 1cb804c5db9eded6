# 4447: A mirror exited after a glimpse of its own cluster

**Fixed**, before any release had it. **Found by** an independent tester (a model), who tried to break the fix of [4220](4220-a-mirror-took-its-own-cluster-for-another.md).

**How it showed.** A balancer led to a node of the wrong authority, and for 0.2 s to the right one. Up to half of the mirrors then exited, and advised a new copy.

**Cause.** A scout that had got through counted our own cluster as a stranger, since it has no jump. The mirror's link had missed the moment, so waiting for it did not help.

**Fix.** In all three libraries, a node with our cluster's ID is a stranger only if its mark contradicts ours. Demanding the verdict twice would only have needed two glimpses.

**Cost.** At a clone whose present epoch began beyond the copy's position, a mirror now waits and grows stale, where it used to exit.

**Test.** `our_own_cluster_is_no_stranger_and_a_clone_that_has_parted_from_our_log_is`, for Rust. Go and Python were checked with the tester's script.
