# 1072: Followers of the whole log fall half a minute behind in `weather`

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

A follower of the whole log can fall half a minute behind on lossy links between regions while they spike and a replica
pauses. That showed in one run with 24 such followers, and the cause is not known.

With 240 followers behind hubs, the last got an append after 17 s at p99 in one run of `weather`, against a target of 1 s. It is not traced.

[The run](../rebuilding.md#240-followers-in-weather) has the measurements.
