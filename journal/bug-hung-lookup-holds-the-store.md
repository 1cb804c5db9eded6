# A lookup that hangs while applying holds up the replica's status (open)

**How it showed.** The check of the promises (`stalled-disks`, seed 63003) hung every disk call at three replicas. One of them then did not answer `Cluster/Status` within 2 s. It did not pass `/readyz`, and the other four went on committing.

**Cause.** By reading: applying looks keys up in the index while it holds the store's lock, and a node that is not cached is read from the disk. The status needs that lock, and so does each call that checks its rights, on the threads that serve the port.

**Test.** `the_status_does_not_wait_for_a_lookup_that_hangs_while_applying`, expected to fail. It shows the lock, and not that this was what the check met.

**Towards a cure.** None was built. A status that does without the lock is not enough, since a few other calls would still take every thread. Applying would have to make its lookups before it takes the lock.
