# 2000: A purged value stayed in the rows

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A lock's holder had waited for it. After the key was purged, its value stayed in `store/rows-N` at every replica, also after restarts.

**Cause.** A waiter's place keeps its value, and is saved as a row. The file of rows is a sequence of changes, and was written afresh only after 16 MB of garbage. A purge read only segments, also in a store that was set aside.

**Fix.** Each pass of a purge ends by reading the rows, and has a checkpoint write them afresh if they hold a waiter's value of a purged key. In a store that was set aside, such rows are replaced by deletes.
From cluster version 5 on, a purge also drops the values of its key's waiters, so that a dead waiter's is not in the fresh file. A live waiter sends its value again, which is a new write.

**Rejected.** Writing the rows afresh in every pass. They can have hundreds of megabytes, checkpoints wait meanwhile, and a small store ends a pass every second.

**Cost.** One read of the rows for each pass. No format changes.

**Tests.** `a_waiters_value_leaves_the_rows`, `a_waiters_value_leaves_the_rows_of_a_store_that_was_set_aside` and `a_purge_takes_the_values_out_of_its_keys_queue`.
