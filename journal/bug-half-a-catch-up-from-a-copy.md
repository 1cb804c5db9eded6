# Half of a catch-up from a copy of the cluster was joined to the original's state

**How it showed.** In seed 7591 a replica of a staging copy was stopped in the middle of a catch-up, and its disk was put into the original. It finished the catch-up there, and then held a key's value that only the copy had.

**Cause.** A catch-up goes on from the files that an earlier one has left, if the store still stands where it stood. That store had applied nothing of the copy's, so every check of its history passed. No check looked at those files.

**Fix.** Each reply names its source's epoch, as far as that has decided what the reply holds, and the manifest keeps the furthest. A catch-up compares it with the first rows that it gets, and starts afresh unless they agree.

**Test.** `what_was_fetched_from_a_copy_of_the_cluster_is_not_joined_to_the_original`, which failed before.

**Cost.** It is part of version 4 of the manifest and of the transfer protocol. A catch-up that an upgrade interrupts starts afresh, and so does one whose epoch the peers have forgotten meanwhile.
