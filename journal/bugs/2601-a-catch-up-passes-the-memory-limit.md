# 2601: A catch-up with full tables passes the memory limit

**Open.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it shows.** The tables are those of [2600](2600-a-catch-up-starts-over-while-memory-is-short.md), and the keys are written again while one replica is away. Its catch-up takes it to between 1,126 and 1,196 MiB, against a limit of 1,024.

**Cause.** `install` in `transfer/staging.rs` builds the new rows and machine while the old ones still exist. And the table of leases measures about 480 MiB, where [our sum](604-memory-is-not-shown-to-fit.md) allows it 192.

**What it would take.** Apply the changed rows to the old tables, and replace the sum by a measurement. Neither has been tried.

**No test is expected to fail.** Only the resident memory of a real replica shows it, after minutes of filling the tables.
