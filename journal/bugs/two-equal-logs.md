# A follower acknowledged an append at a copy whose log it could not yet tell from the original's

**How it showed.** A follower had a cluster and a vouched copy of it as sources, with equal logs. The copy acknowledged an append and died, and the follower went on with the original, which lacked it.
A follower that was out of room did the same with no fault, when the two logs parted beyond its own copy.

**Cause.** [The check of a connection](l8-forwarded-to-a-copy.md) came only before the append, and only as far as the follower's copy went.

**Fix.** A connection is *proven* once the copy holds entries that its source gained after connecting. Until then, each outcome waits for another check of its connection, which the copy must pass.
If that fails, the outcome is unknown, and a retry under the same ID settles it. A follower that is out of room cannot pass, so it asks its other sources whether they have the same log.

**Tests.** `a_follower_of_two_equal_logs_acknowledges_only_what_its_own_history_will_have` and `a_full_follower_acknowledges_nothing_while_its_sources_differ_beyond_its_copy`. Both failed before.

**Cost.** The first appends over a connection wait for the copy, and on an idle log for two more barriers: see [what that broke](follower-ready-before-it-could-forward.md). At a full follower it lasts, with up to 2 s a check for a source that hangs.
Over a connection that is not yet proven, a source that passes no barriers gives only unknown outcomes. The copy of the cluster may still take an append whose outcome is unknown.

**What is left.** [A follower that stands before the parting](follower-before-the-parting.md) can still go with the copy.
