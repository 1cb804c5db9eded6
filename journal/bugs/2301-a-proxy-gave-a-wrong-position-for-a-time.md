# 2301: A proxy gave a wrong position for a time

**Fixed.** Found by an independent tester (a model).

**How it showed.** A query without keys at a time named the position of the last change of rights.

**Cause.** Only reads with a key outside `.rights/` were passed on, and the proxy took its own store for the whole log.

**Fix.** Every query of the past is passed on, and so is every listing, log or history of the rights. The proxy itself answers
only a get of one right, and a query without keys of the present.

**Cost.** A proxy that is cut off no longer lists the rights.

**Test.** `the_position_of_a_time_is_a_replicas_at_a_proxy_and_at_a_follower_that_began_with_a_snapshot`.
