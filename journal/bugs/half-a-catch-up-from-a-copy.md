# Half of a catch-up from a copy of the cluster was joined to the original's state

**How it showed.** In seed 7591 a replica of a staging copy was stopped in the middle of a catch-up, and its disk was put into the original. It finished the catch-up there, and then held a key's value that only the copy had.

**Cause.** A catch-up goes on from the files that an earlier one has left, if the store still stands where it stood. That store had applied nothing of the copy's, so every check of its history passed. No check looked at those files.

**Fix.** Each reply names its source's epoch, as far as that has decided what the reply holds, and the manifest keeps the furthest. A catch-up compares it with the first rows that it gets, and starts afresh unless they agree.

**Test.** `what_was_fetched_from_a_copy_of_the_cluster_is_not_joined_to_the_original`, which failed before.

**Cost.** It is part of version 4 of the manifest and of the transfer protocol. A catch-up that an upgrade interrupts starts afresh, and so does one whose epoch the peers have forgotten meanwhile.

**Attacked.** With a unit test, and by reading what else a catch-up, a backfill and the WAL's shelves leave on a disk. The check ran only when a catch-up began. One that was running took its rows from one history and its entries from another,
if its sources differed. An exact round now treats a reply with another epoch at its head as a refusal: `a_round_takes_no_entries_from_a_source_with_another_history_than_its_rows` failed before. No format changes.
[One rule for all mixtures](transfer-changes-history.md) has since replaced both checks.
An honest catch-up does not lose its progress at each restart: the epoch at a position never changes, no head short of the staged horizon is taken, and 87,500 epochs are remembered.
