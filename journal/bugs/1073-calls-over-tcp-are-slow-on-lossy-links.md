# 1073: Calls that stay on TCP are slow on lossy links

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

Python's calls to another site stay on TCP, which a loss of 0.1% limits to a few hundred appends of 1 KB a second. So
do those of any library where UDP is blocked. A follower or proxy at the client's site forwards them [over
UDP](../../docs/api.md#what-a-library-does-for-you).

An etcd client behind a follower had a p99 of 567 ms in one run of `weather`, against a target of 396. [The
suspected cause](../against-etcd.md#a-stock-client-across-regions) is the follower's one TCP connection over a
lossy link. That run has not been repeated on a quiet host since such calls use UDP, nor [through the proxy](../proxy.md#measured).

[Calls over UDP](../calls-over-udp.md) has the measurements.
