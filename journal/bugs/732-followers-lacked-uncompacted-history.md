# 732: Followers did not keep etcd's uncompacted history

**Found by** an independent tester (a model), on etcd's API and followers, with real processes.

**How it showed.** After 320 MB of overwrites and no compaction, a follower cancelled a watch with previous values as compacted. It also
cancelled a current watch in the middle of one large delete. The replica served both.

**Cause.** That history is pinned by the machine as it applies commands. A follower applies none, and its entries do not say who wrote them through etcd's API.

**Fix.** Each response of a feed names the position and revision from which the source keeps all history. The follower saves them in the
row that a replica has for it, so its store keeps, reads and, on a low disk, drops that history by the same code. This begins at cluster
version 3, since a follower that went back to 0.2.0 would never move the row.

**Rejected.** Asking the source for what is gone, as queries do. That fails while the follower is cut off, costs a round trip for every
few previous values, and needs a new call for events from before the source's log.

**Cost.** Where etcd's API is used, a follower's folder can grow by up to twice `uncompacted_bytes`, as a replica's does. A snapshot
still brings no history.

**Tests.** `history_outlasts_the_logs_of_a_chain_of_followers_and_their_restart` shows the bug.
`a_follower_gives_up_uncompacted_history_that_its_disk_cannot_hold` guards the cost.
