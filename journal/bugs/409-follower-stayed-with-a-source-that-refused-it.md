# 409: A follower stayed with a source that refused it

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** One of two sources lacked a prefix. After a restart of the other, the follower's copy stood still for good.

**Cause.** A refusal ended the feed, and the next one began at the same favourite, which is chosen for its calls. Only
clients' subscriptions passed over such a source.

**Fix.** A follower's feed passes over a source that refuses it, for any reason, while another is connected. It forgets that
after 5 s, since the source may gain the prefix.

**Cost.** A favourite that goes on refusing may be asked every 5 s, which reopens the feed.

**Test.** `a_follower_leaves_its_nearest_source_if_that_lacks_a_prefix` failed before the fix.
