# 2300: A proxy ended etcd's watches with "future revision"

**Fixed.** Found by an independent tester (a model).

**How it showed.** A watch with `prev_kv`, as all of Kubernetes' are, ended with `OutOfRange` within a few hundred overlapping
writes, with no fault. Go's client then gives up every watch of the stream.

**Cause.** The feed handed a page to the watches before it advanced the proxy's position. A watch then asked the source for the
revision before each event, as of that old position.

**Fix.** The position advances first, so no read that follows an event can be older than it. Previous values are asked for by
position, which the event itself gives, and any failure of that but a trimmed log is `UNAVAILABLE`, after which clients resume.
See [the design](../a-proxy-without-a-past.md).

**Cost.** None. Lookups now go up to 1,000 at a time, where they went 16.

**Test.** `each_previous_value_is_that_of_the_keys_last_event_while_writes_overlap`, at both proxies.
