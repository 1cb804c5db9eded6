# Memory is not shown to stay flat, and its bounds pass the limit (open)

**Found by** the independent check's `soak`, and by an independent tester (a model) reading [our sum](../memory-limit.md).

**The sum.** It came to 816 MiB, without the queue of datagrams (32), a copy's buffers (at least 64), and the batches that pile up while no majority can sync a checkpoint (188 more). With them it is 1,100 MiB, against a limit of 1,024.
`the_buffers_that_only_faults_fill_fit_the_default_limit_too` adds them up, and is expected to fail. It is arithmetic: no run has filled them all at once, and the promise excepts a majority whose disks do not sync.
We lowered no bound, since each would need measurements under load.

**The growth.** In half an hour, replicas grew from 280 MiB to as much as 500. At that load the table of request IDs takes 67 minutes to fill, which may be all of it. No test shows it, since only a run of hours could tell that from a leak. We made none.
