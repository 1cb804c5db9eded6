# 4004: A subscriber heard nothing for 10 s while its page waited for a hung disk

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** A subscription began in the past at a replica whose reads hung. Nothing came for 10 s, and then `UNAVAILABLE`. A response is promised every second. No entry was lost or wrong.

**Cause.** A subscription sends no heartbeat while it waits for a page of the store, and a disk counts as hung only after 10 s.

**Fix.** That wait ends with `UNAVAILABLE` once a single read of a file has taken about a second. A heartbeat would have kept the libraries at the hung replica. A wait for applying does not count, or a long slot under overload would end sound subscriptions.

**Cost.** A disk that stalls for a second ends the subscriptions that are behind, and plain clients must subscribe again. Those at the end of the log, and etcd's watches, are not affected.

**Test.** `a_subscriber_is_sent_elsewhere_before_the_disk_counts_as_hung`.
