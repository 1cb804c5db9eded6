# 304: A large answer broke a follower's forwarding

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A transaction of 1,000 operations over keys of 4 KiB had an answer of over 8 MiB. The follower lost its
connection at each such answer, and sent the transaction again for ever.

**Cause.** Only entries counted against the 2 MiB of results. Each operation can also have a `next_key` and a `last_key`.

**Fix.** If the results would not fit in a message, their last entries are left to the next pages. The marks alone always
fit. A pipeline no longer adds a large answer to others, and [a forwarded call
ends](303-unknown-token-stopped-a-followers-writes.md).

**Rejected.** Reserving 8 KiB for each operation beforehand would also have cut answers short whose keys are small.

**Cost.** Only answers within 64 KiB of the limit, or beyond it, change.

**Test.** `the_answer_to_a_transaction_over_the_longest_keys_fits_in_a_message` failed before the fix. The change to the
pipeline has no test of its own.
