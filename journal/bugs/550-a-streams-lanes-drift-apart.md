# 550: A stream's lanes drift apart

No release has this bug, since [the stream](../lagger-stream.md) was reverted, together with the test below.

**Found by** the developer (a model) of [the stream](../lagger-stream.md), in the first run of its test.

**How it shows.** A replica's six inbound links carried 1 Mbit/s each. They delivered 46% of the other lanes' rate as batches, but the replica's
subscriber got 23% of the log in the 8 s that the test measures. Without the stream it gets nothing. No entry is lost.

**Likely cause.** A peer serves the lanes' requests in turns, one batch each. The first proposer's lane has a batch for every slot, about twice as many as any
other. So the others run ahead until they reach the tip, which is 1,024 slots beyond the store. The lanes' positions were not traced.

**A fix** would serve the requests in the order of their slots. A fixed shorter horizon was tried, and left faster links idle.

**Test.** `a_replica_whose_links_are_too_thin_for_the_log_feeds_its_subscriber_what_they_carry`, which is expected to fail.
