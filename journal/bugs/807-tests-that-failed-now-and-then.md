# 807: Tests that have failed once, or under load (open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

- `many_small_connections_cannot_push_out_a_larger_honest_one`, [whose follower may have died](suspected-by-reading.md).
- `a_dead_member_is_replaced_and_answers_nothing_if_it_returns`.
- `clients_behind_followers_that_are_killed_and_cut_off`.
- The tests of locks, and three of the suites for etcd.
- The tests of `crates/feed`, with other seeds than their own.

By reading, a test in `full_disks/crowded.rs` also looks like a race.

**Cause.** Not traced, so each may be a fault of the test or of the product. No fix was tried, and none has an expected failure.

Two more failed once each on an overloaded host, after the fixes for 0.3.0, and neither is traced: `one_connection_carries_thousands_of_watchers`, and the last rollback in `a_secret_leaves_a_quiet_cluster_and_its_followers_and_readers_see_that_it_was_purged`.
