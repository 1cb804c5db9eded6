# 253: A first response that was held up looked fresh

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A subscriber was paused for 15 s just after it had opened a stream. It was then told a lag of 0, no silence and a
staleness of 357 ms, although it lacked an entry of 12 s ago.

**Cause.** The fix of [205](205-an-old-lag-looked-fresh.md) dated a stream's first response by its arrival, in all three libraries.

**Fix.** A response's `clock_ms` now counts from when the node got the request, and the libraries add it to when they sent that. The
response cannot have been made earlier. No release had the field yet.

That alone would make every response look old, for hours, if it was the request that was held up. So a stream whose first response
seems over a second old is opened again after 5 s, once it has caught up.

**Cost.** Ages now include the request's way to the node. Where a round trip always takes over a second, a subscription that has caught
up is opened again every 5 s.

**Test.** `a_first_response_that_was_held_up_is_as_old_as_it_is` failed in all three languages before the fix.
