# 134: A follower that was 5 s behind let the leases of etcd's Go client expire

**Found by** an independent tester (a model), on etcd's API and followers, with real processes.

**How it showed.** On a thin link or a full disk, `etcdctl lease keep-alive` lost its lease, while puts through the same follower worked.

**Cause.** That client always requires a leader for its keep-alives. A follower said `no leader` whenever its copy was over 5 s old,
though a keep-alive does not use the copy.

**Fix.** Each method says what it needs. Writes, transactions and calls on leases get `no leader` only if the follower also lacks a
source that serves or forwards. Watches, ranges and the calls that wait for a lock still get it when the copy is old.

**Cost.** A transaction of only serializable reads that requires a leader is now answered from an old copy, as by a member of etcd that lags.

**Tests.** `a_stale_follower_has_a_leader_for_keep_alives_and_none_for_watches` and `a_follower_behind_a_full_one_has_a_leader_for_keep_alives`.
