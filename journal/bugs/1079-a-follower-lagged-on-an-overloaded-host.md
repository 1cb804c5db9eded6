# 1079: A follower lagged and kept changing its source on an overloaded host

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

On an overloaded host, a follower has lagged, changed its source every few seconds, and answered no linearizable read for
90 s, in [two worlds of the independent check](../../audit/RESULTS.md). It is not traced.
