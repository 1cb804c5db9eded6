# 442: One replica's thin link held calls that fast replicas could answer

**Found by** an independent tester (a model), on three real replicas, of which only the nearest had a client link of 500 kbit/s. The fix of [437](437-a-large-value-never-crossed-a-thin-link.md) caused it.

**How it showed.** A get of 1 MB took 16.7 s instead of 0.2 s, as did a small get and a small transaction behind it, and a subscription's event of 1 MB. At 400 kbit/s the get failed.

**Cause.** No read, transaction or large append was hedged while fragments kept coming. That assumed that all replicas share the thin link.

**Fix**, in all three routers. Such a call gets one hedge, to a replica whose round trips have shown no queue for 400 ms beside the transfer. The transfer goes on.
[PORTING.md](../../clients/PORTING.md#large-messages) has the rule. We rejected a hedge after a fixed time, on paper: it would send every large value twice over a shared link, which was [439](439-hedged-pages-never-arrived.md).

**Cost.** The calls still wait for about half a second. A shared link that shows no queue, such as a policer or a fair queue, looks like separate links, so a value can cross it twice. We did not measure that.

**Still open.** A subscription has one stream, so it cannot try elsewhere without dropping its transfer. A second stream was not built, and `a_subscription_does_not_wait_for_the_only_thin_replica` is expected to fail.
Calls are still held if the other paths jitter by over 5 ms and an eighth, or were connected after the call and are over 100 ms longer.

**Tests.** `a_read_does_not_wait_for_the_only_thin_replica` in all three libraries, `a_call_in_transit_gets_one_hedge_if_only_its_replicas_link_is_thin`, and the recording `bypass.txt`.
Two of the router's tests and `fragments.txt` stood for a shared link but delayed only one replica. They now delay the others too, with the same assertions.
`a_call_in_transit_gets_its_hedge_although_the_fast_links_jitter` is expected to fail. Its jitter is up to 50 ms each way. With round trips that varied by 20 ms in steps of 200 ms, the call got its hedge.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
