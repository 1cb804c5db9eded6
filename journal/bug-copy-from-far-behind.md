# A copy's disk that is far behind can pass for the original's (open)

**How it showed.** These are the last two rows of [the guarantees' table](../docs/guarantees.md#a-copy-of-the-cluster). A replica starts on a copy's volume, has forgotten no vote, and is too far behind for a peer to compare checksums.
It is verified, and keeps entries that differ from the original's.

**Cause.** At that distance peers compare only which runs have written to the log. That shows nothing if some member has since written in 64 later runs, or if the copy only settled its open slots and so wrote in no run of its own.

**Not fixed.** Unlike the other rows, these could be cured: the replica could fetch the whole store again, and keep the old one until then. That was not built. It needs room and time for a full copy after every long absence.
Simply emptying the store would turn an honest restart into a lost disk. [The options](copies-of-a-cluster.md) were compared when the handshake was made.

**Tests.** `a_copy_from_before_the_runs_that_are_remembered_does_not_pass` and `a_copy_that_only_settled_its_open_slots_does_not_pass_from_far_behind` are expected to fail. Each first checks that the same difference is refused from nearer by.
They show the verification, and not a client's read.
