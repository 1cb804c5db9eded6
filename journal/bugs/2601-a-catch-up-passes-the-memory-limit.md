# 2601: A catch-up with full tables passes the memory limit

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The tables are those of [2600](2600-a-catch-up-starts-over-while-memory-is-short.md), and the keys are written again while one replica is away. Its catch-up takes it to between 1,126 and 1,196 MiB, against a limit of 1,024.

**Cause.** `install` in `transfer/staging.rs` builds the new rows and machine while the old ones still exist. And the table of leases measures about 480 MiB, where [our sum](604-memory-is-not-shown-to-fit.md) allows it 192.

**Fix.** A catch-up keeps only the rows that differ from the store's own (`transfer/new_rows.rs`), also when it has to fetch them all. At its end it changes the table of rows and the leases in place.
The other tables are dropped first, and then loaded from the rows. All new rows are decoded once before the commit, so a garbled one changes nothing.

| option | verdict |
|---|---|
| Change every table in place | The request IDs have sums and hints that only loading is known to get right, and a mistake would fork the log. |
| Drop the whole machine, and load it again | It needs no second copy either, but keeps readers out for a second or two in each round, however little has changed. |

**Cost.** Readers wait while the tables change, where they used to go on with the old ones. A replica that is catching up refuses most of them anyway. The file of rows is still written whole.

**Tests.** `a_catch_up_changes_the_leases_in_place_whether_it_fetches_all_rows_or_the_changed_ones` shows that no second table is built. `a_machine_that_is_changed_in_place_is_the_one_that_its_new_rows_load`
compares both ways on random requests. The sum of bounds is still an estimate ([604](604-memory-is-not-shown-to-fit.md)).
