# 2813: A proxy was ready while it served nothing

**Fixed.** Found by an independent tester (a model).

**How it showed.** `/readyz` said 200 at a proxy that had been cut off for 30 s.

**Cause.** It had the follower's test, and a follower serves stale reads while it is cut off.

**Fix.** A proxy is ready only while it has a source to which it may forward. The shipped manifest uses the probe only at the
start, so an outage does not take the application's pod out of service.

**Cost.** None.

**Test.** `a_proxy_without_a_source_is_not_ready`.
