# 406: A wait for an object stayed at a follower that was cut off

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** `object watch` knew a follower and two replicas. The follower lost its source, and a minute later the file
still had the old version.

**Cause.** Such a follower keeps its streams open, and their heartbeats counted as progress. The wait made no other call, and
never looked at the router again.

**Fix.** In all three libraries, each heartbeat has the router probe, as a quiet subscription does. If another node has
become the favourite, the wait begins again there, and that counts as no failure. A download that has begun stays. Having the
follower end the stream was rejected: a client that knows only that follower would then fail, where it should wait.

**Cost.** A waiting client probes once a second, and keeps its connections as a subscriber does.

**Test.** `a_wait_for_an_object_leaves_a_follower_that_is_cut_off` failed in all three languages before.
