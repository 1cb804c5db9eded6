# 1078: A short stall of the first proposer splits a slot's votes

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

A stall of about 20 ms at the first proposer, while another replica is down, can [split a slot's votes](../bursts-and-split-slots.md).
All sites then wait 350 ms longer, which is more than after a crash.

It is the main cost of a host that stalls. [Four remedies were tried](../withheld-time.md#split-slots-stay), and none was better overall.
