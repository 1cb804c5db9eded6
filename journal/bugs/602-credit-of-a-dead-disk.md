# Appends that were admitted on a large disk's credit fit no majority (open)

**Found by** an independent tester (a model), reading [the documented limits](../../docs/disk-space.md#limits) against the promises.

**How it shows.** One of two large disks dies. Its last report still gives credit, and the appends that are admitted on it do not fit the third, small disk. Nothing behind them commits, not even a delete, until the large disk returns.

**Cause.** Credit needs only some majority of the disks, so that a minority of low disks stops no append. A batch cannot be taken out of its lane again.

**Why it is open.** No fix was built. Admitting only what fits every majority would let one small disk stop all writes.

**Test.** `appends_that_were_admitted_on_the_credit_of_a_dead_disk_stop_no_delete` is expected to fail. It also checks that the disk's return ends the stall.

**Inodes and quotas.** The budget reserves neither, so deletes wait when they run out. That has no test: the simulated disks have neither, and we did not try it on real processes.
