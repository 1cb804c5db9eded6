# 138: An empty replica showed revision 1 through etcd's API

**Found by** an independent reader (a model), who suspected it behind a panic that a test swallowed ([804](804-the-checkers-excuse-too-much.md)).

**How it showed.** A replica that was wiped at revision 1,122 answered `Status` with revision 1 before it had caught up. So did `Alarm` and `AuthStatus`. Jobs that compact
take their revision from there. Reads of keys were refused, as they should be.

**Cause.** The guard against reading an empty, old or unverified store was part of the check that a node keeps a prefix. These calls name no prefix.

**Fix.** The guard stands by itself, and a header gets the store's revision only behind it. These calls now fail with `Unavailable`, also at a follower without its first copy.
A watch passes the guard before it takes its first revision, where it passed it just after.

| option, weighed on paper | verdict |
|---|---|
| Answer `Status` with revision 0 | As wrong to a caller that computes with it. Only keep-alives do this, since refusing them could end a lease. |
| Pass a barrier before the first `Status` of a start | The revision would never go back. But `Status` would fail after a restart on full disks, when an operator needs it to compact. |

**Cost.** `etcdctl endpoint status` shows an error for such a node. `quorumline status` still answers.

**Tests.** `an_empty_node_shows_no_revision_until_it_has_caught_up`, and the suite `robustness`. Both failed without the fix. The watch's race was found by reading, and has no test.
