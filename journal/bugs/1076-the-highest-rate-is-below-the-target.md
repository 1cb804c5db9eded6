# 1076: The highest rate is below the target

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

One thread limits the highest rate. It does the encryption, the links and the protocol. Seven replicas reached 182,000
to 199,000 appends of 1 KB a second, in three runs of 10 s of the lab's `saturated`.
A run of 30 s, which trims, held 169,000 on 2.69 cores a replica, and `core` took 5.3 of its 15.9 µs for an append. The target of 250,000 on two cores allows 8 µs for all threads.
[A second thread for the socket](../less-processor.md#a-second-search-which-found-one-wait-and-no-waste) takes a fifth to a quarter off `core`, and adds to the total.

**In release 0.5.0 that thread is no longer the limit.** It [touches each byte less often, and lends its socket to a second thread when it is nearly full](../packing-by-reference.md). That alone gave 210,000 to 218,000 a second, against 175,000 to 206,000.
With all of that release's changes it is [162,000 to 234,000](../speed-of-0.5.0.md).

At 150,000 appends a second from 400 writers, half wait over 1.6 s, and some are refused. The limit there is the machine that the lab shares with the replicas.
[Separate machines](../rate-on-separate-machines.md#the-new-data-path) hold that rate with values of 100 bytes, and their network could not carry it with 1 KB.

[The comparison with 0.3.0](../against-0.3.0.md) has the runs.
