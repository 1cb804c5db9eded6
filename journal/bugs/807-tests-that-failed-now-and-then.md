# 807: Tests that have failed once, or under load (partly fixed)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0, and by our own runs on an overloaded host.

## A lone voter ended its subscriptions after a stall (fixed)

`one_connection_carries_thousands_of_watchers` failed once. Its cluster is one replica.

**Cause.** A replica ends its subscriptions when its status last showed a majority over 5 s ago. After a stall of that length, a heartbeat can be due before the status is renewed. So a lone voter
said that it was "not connected to a majority". A pause of 6 s shows that. We did not make the test of watchers fail again, so we only suspect that this was its cause.

**Fix.** The log cannot grow without its only voter, so there the time since the last status does not count. etcd's `no leader` uses the same check. It costs nothing.

**Test.** `a_lone_voter_keeps_its_subscriptions_through_a_long_pause` failed in both runs without the fix.

## A refusal that was hedged (fixed in one test)

The last rollback in `a_secret_leaves_a_quiet_cluster_and_its_followers_and_readers_see_that_it_was_purged` failed once.

**Cause.** The test was wrong. A slow call is hedged. `Invalid` and `Denied` are not recorded under the request's ID, so one of them does not speak for the other attempt, and the call rightly ends as `OutcomeUnknown`.
We paused the replicas for 0.4 s during the rollback, and got that. A call that kept to one replica got `Invalid`.

**Fix.** The test's three refused calls keep to one replica. Other tests expect such refusals from a client that may hedge, and were not changed.

## Tests that pass only with some seeds (open)

Their seeds are fixed, so they fail only when a change shifts their histories. With `SEED` from 2 to 20, at least one test of `crates/net/feed` failed every time.

| test | seeds that fail, of 20 | a bad figure |
|---|--:|---|
| `it_yields_to_datagrams_that_need_more_and_takes_the_room_back` | 12 | a queue of 96 ms, against 25 |
| `on_a_thin_link_it_takes_what_is_spare_and_builds_no_queue` | 12 | 23 ms, against 20; seven fail in the control, which has no window |
| `it_fills_a_link_with_a_short_queue_although_the_delay_is_noisy` | 10 | 31 ms, against 25 |
| `beside_a_long_tcp_flow_it_gets_a_fifth_of_what_tcp_would` | 7 | an eighth |
| `it_does_not_keep_up_the_queue_of_a_flow_that_has_ended` | 4 | 93 ms, against 60 |
| `on_a_thin_link_followers_take_what_is_spare_and_keep_its_queue_short` | 4 | 47 ms |
| `several_share_a_link_without_filling_its_queue` | 2 | 36 ms, against 30 |
| `on_a_long_fast_link_it_reaches_the_logs_rate_in_thirteen_round_trips` | 1 | 39 Mbit/s, against 40 |
| `a_subscription_that_begins_on_a_long_path_whose_delay_drifts_opens` | 1 | 37% of the log, against 50% |

The first is a fault of the window, and not a narrow margin. Its expected failure is `it_yields_to_datagrams_with_any_seed`. No limit was eased.

**What failed.** We guessed that the queue drains too slowly in an RTT probe, and so passes for another flow's. Four of those tests failed 12 times on ten seeds. With probes that keep half as much they failed 13 times,
with a floor of a tenth 12, with no contest 18, and with probes of 0.3 s 20. So the cause is not found.

Two tests outside that crate depend on their seeds too. `a_copy_fills_a_link_with_a_short_queue` failed with four of five, with queues of 47 to 65 ms against 40.
`a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls` failed with one of five, after 6.2 s against 6.

## Not traced (open)

- `many_small_connections_cannot_push_out_a_larger_honest_one`, [whose follower may have died](suspected-by-reading.md).
- `a_dead_member_is_replaced_and_answers_nothing_if_it_returns`.
- `clients_behind_followers_that_are_killed_and_cut_off`.
- The tests of locks, and three of the suites for etcd.
- By reading, a test in `full_disks/crowded.rs` looks like a race.

Each may be a fault of the test or of the product, and none has an expected failure. The first two, and the test of watchers, passed in two more runs each,
on a host that was not overloaded. We did not run the others again.

## A warning that was sometimes not logged

`a_restart_waits_for_nobody_and_a_reboot_for_all_voters_or_for_the_grace` failed once in CI, and then in 5 of 16 runs. The replica went on without all voters, but never said so.
That was the product's fault: the warning follows the replica's status, and on loopback the waived state could begin and end between two refreshes of it. The server now looks at that state after every turn.

## Loops on an overloaded host

We ran tests over and over on 13 cores of a host whose load average was 90 to 400. Those of Prometheus, the browser and installing were left out, as were the suites for etcd.

| tests | runs | failures |
|---|--:|--:|
| 1,329 tests of the binary, the client, the server, the follower, the transport, etcd's API and the lab's units | 2,368 | 3 |
| the newest 134 of those | 1,321 | 12 |
| the lab's scenarios and field tests | 144 | 0 |
| `fairness` and `scale` | 146 | 0 |
| five tests that had just been written or changed | 100 | 1 |
| Go's whole suite | 26 | 0 |
| Python's whole suite | 26 | 1 |

Those failures had four causes, and CI had shown a fifth. No limit was eased, and no try was added.

- **A listing of a live folder**, in CI. `a_store_without_its_manifest_is_kept_until_it_is_repaired_though_its_successor_is_damaged_too` asked for the length of a file that had just been removed. It now reads only names.
  One more test unwrapped a read of a live WAL. Both then passed 20 runs. By reading, the other tests' listings and those of the server's setup are of folders that nobody is changing, or allow for a file that vanishes.
- **A put was given one second to reach the WAL**, once. `the_last_backup_of_a_survivor_has_no_write_that_never_committed` then killed the replica, and its expected failure did not come.
  `Cluster::strand_put` waits for the WAL, also in `a_write_that_commits_late_does_not_change_a_time_that_has_been_read`. The three tests that use it passed 20 runs each.
- **A thin link without a queue**, in 14 of 84 runs of the nine tests whose names end in `crosses_a_thin_link_once` (partly fixed). The link held one packet, and stood idle whenever its timer was late. The other connections then saw no queue, and got
  [their one hedge](442-one-thin-replica-held-calls.md). Side by side, 15 of 27 single tries failed without a queue, and 4 with one of 0.1 s. A delay of 20 ms each way did not help. The link now has a queue of 0.2 s in each of two directions.
  **Still open:** after that, 1 of 180 runs failed all three tries, in Go's `a_large_append_crosses_a_thin_link_once`. Earlier traces of that test show a hedge within 0.2 s of the first packet. We suspect that a replica reports an upload only after a whole frame of 16 KiB,
  which takes 131 ms on this link, while the client waits for 139 ms and six round trips.
- **An old pulse**, once, in Python's `test_a_subscription_begins_when_it_is_made`. The test moved its log on while the answer to a probe was under way, so the subscription began a round trip early, as it may.
  It now waits for that answer. With such a probe forced, it failed 20 of 20 runs before, and none after.
- **A put that raced with a full disk**, in 1 of 20 runs of `a_purge_reaches_a_damaged_store_whose_repair_has_not_ended`. With one replica down and one low on space, puts are refused after a few seconds. A wait of 8 s made it fail in all of three runs.
  The new store has the value anyway, so the put is gone. It then passed 23 runs, three of them with that wait.

## The test of a lowered retention

`an_operator_changes_the_retention_without_a_restart_and_confirms_a_loss` failed once in a full run: the returning replica had the new retention and every entry, and never trimmed. By reading, a checkpoint seals one segment, so entries that it applied
before its first checkpoint joined the old 4 MiB, and left under 2 MiB after them. The log then rightly stays until more is written. Sixteen further runs, and one with the replica held back, did not reproduce it, so that cause is inferred.
The test now writes 3 MiB more after a checkpoint, which the earlier retention would still not trim. No second reader has checked that change.

## What a user still meets in 0.4.0

- **A subscription does not always yield to the replicas' traffic** (807). When that doubles to four fifths of a thin link,
  the link's queue can delay appends by up to 100 ms for several seconds. `it_yields_to_datagrams_with_any_seed`
