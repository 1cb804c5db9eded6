# 2210: Calls stopped behind a balancer that speaks gRPC and passes UDP

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** The second append of a distant client ended as unknown, and the balancer's pooled connection was wedged for others too.

**Cause.** The token crosses such a balancer, but each end has its own stream of bytes. Nothing compared them.

**Fix.** An end's first datagrams have a checksum of the first bytes that it has read, up to 512. The other ignores it until that matches what it has written. So neither
begins to switch.

**What else we tried.** By argument: a checksum of the whole stream, compared at the switch, would stall the connection at each attempt. Offsets alone can agree by
chance.

**Cost.** 1 KB for each connection, and the change of format of 2204.

**Test.** `ends_that_a_proxy_gives_different_streams_stay_on_tcp`, and its like in Go.
