# 738: A follower whose only source lagged forwarded nothing (partly open)

**Open.** Partly fixed. **Found by** an independent tester (a model), on real processes, also of release 0.2.0.

**How it showed.** Appends at the follower hung for 20 s and got `UNAVAILABLE`, and a lease of 10 s expired. The replica took direct appends in 0.1 s meanwhile.

**Cause.** A replica that lagged refused every forwarded append, since its store was too old to judge the follower.

**Fix.** From cluster version 3 on, the log judges a request's followers and keys, so the replica takes it. One that its own store would deny is still sent elsewhere.

The refusal had also moved a follower on to its other sources. So a follower now passes over a source that says that it lags, while another keeps up. And once an answer could not be confirmed in 10 s, it forwards nothing more over that
connection until a check has passed. That last rule has no test.

**Cost.** A replica that lags on a thin downlink does not say so in its heartbeats. If the follower's connection to it is not proven, appends can wait those 10 s before they go to another source. That is from reading.

**What is left.** A new connection must be checked by a barrier, which a lagging replica does not pass. To forward without that could acknowledge at a clone. The replica would have to get the barrier's epochs from a peer, which was not tried.

**Tests.** `a_follower_forwards_to_its_only_source_although_that_lags` failed before. `a_follower_that_starts_while_its_only_source_lags_forwards_nothing` asserts what is left, so it fails once that is fixed.

Release 0.4.0 called what is left [a limit](../limits-not-bugs.md). It is a stall although a majority is connected, so it is a known issue again.
