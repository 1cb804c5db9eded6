# One virtual world for the tests of waits

Two sets of tests had virtual worlds of their own. The consensus's `waits.rs` had seven replicas with no admission,
store or catch-up. Admission's tests had no replica: a model lane (a fixed capacity, then a fixed delay) was told of
congestion without error. Neither could show the two acting on each other, and the second was tied to one design of
admission. Their cases now run in [the scenario player](player.md), in `testing/sim/tests/player`.

## Which client?

| the writers use | what happens |
|---|---|
| the client library | A hedge or a failover can hide a replica that is stuck, and refused appends come back as a backlog. The old bounds would then mean something else. |
| **no library** ("direct") | Each append goes once to its home replica, and a refusal is final. That is what both old worlds did. |

So the writers are direct, except where a table says otherwise. An append that is refused or unanswered breaks any
bound on waits. Each run also passes the lab's checker, but for its rule that every append is answered.

## The cases that are not met

No bound was loosened. With the whole replica in place of the models, **eight cases miss their old bound**, under the
flow control of `5005cc1`. They are in bold in the tables below, whose figures are all from that commit.

With [the new flow control](one-owner-for-each-link.md) three of them pass, and run with the rest. **Five still missed** then, and were switched off:

| case | bound | now |
|---|---|---|
| `a_replica_with_thin_links_soon_costs_the_others_no_more_than_its_absence` | 310 | 317 at 2 Mbit/s. A proposer names what a majority holds of the thin lane, and the farthest site's nearest voter need not be among them. [Waiting for all](around-thin-links.md) costs more than it gains. |
| `a_full_link_stays_busy_and_its_queue_short_however_many_write` | 315 | 407. Admission lets a lane wait for 100 ms, and the link's own queue comes on top. |
| `a_slower_network_costs_only_its_round_trip` | 616 | 871, of which 249 are a wait for admission. Not traced further. |
| `a_burst_that_the_lane_can_carry_is_let_in` | no refusal | Some are refused. Not traced. |
| `a_burst_that_overflows_every_link_is_soon_forgotten` | 400 | Missed. Not traced. |

Those that still miss now [run, and are expected to fail](bugs/t3-missed-bounds-were-hidden.md). Where only part of an old case misses, the rest is a test that runs.

## Waits

The old and new tests have the same names, unless one is given. A bound is on the longest wait, in ms, of the appends
due from 0.3 s before a moment until 2 s after it. "Afterwards" is 5 s later. All bounds are the old ones.

| case | bound | longest wait now |
|---|---|---|
| `a_healthy_cluster_finds_its_best_order` | 290; iad is first | 279 |
| `sparse_appends_wait_no_longer` | 290, over 20 s | 266 |
| `an_idle_cluster_is_nearly_silent` | 2,500 bytes of messages a second on a link | met |
| `the_symmetric_setting_commits` | 3,000 | 542 |
| `every_delay_may_be_zero` | 3,000, over 20 s | 368 |
| `a_stopped_first_proposer_is_passed_over` | 450; afterwards 310; on its return 340; iad is first again | 414; 290; 290 |
| `three_that_stop_together_are_passed_over_at_once` | 700; afterwards 480 | 576; 372 |
| `lanes_go_around_a_slow_link`, six links | 550 | 376 |
| `votes_go_around_a_slow_link` | 450, afterwards 310; 480, afterwards 330 | 396, 291; 421, 293 |
| `a_first_proposer_with_only_slow_links_is_passed_over` | 450; afterwards 310 | 421; 291 |
| `a_deaf_first_proposer_gives_way` | 700 | 497 |
| `a_slow_disk_is_not_waited_for` | 330 | 293 |
| `lost_messages_are_made_up_for` | 700 | 537 |
| `a_star_and_a_chain_commit_everywhere` | 2,500; afterwards 1,200 | 1,255; 934 |
| `commits_resume_after_every_link_was_cut` | 2,300 | 1,058 |
| **`a_burst_that_overflows_every_link_is_soon_forgotten`** | 400, 4 s after it | **admission still refuses some** |
| `commits_resume_after_a_long_split`, with the client library | 2,300, from the split's end | 1,065 |
| … as **`the_last_appends_of_a_long_split_wait_no_longer`** | 2,300, from 0.3 s before its end | **2,446** |
| `the_others_barely_notice_a_return_from_a_short_cut`, eight cuts | 360 | 341 |
| `a_burst_does_not_keep_the_first_proposer_once_it_is_over` | iad is first 1.5 s later | met |
| `a_sudden_loss_of_packets_costs_one_more_round_trip_once` | 550; afterwards 310 | 414; 296 |
| `the_end_of_a_lane_that_a_cut_leaves_with_a_few_soon_reaches_all` | 340, 490, 750 | 322, 482, 672 |
| **`a_replica_with_thin_links_soon_costs_the_others_no_more_than_its_absence`** | afterwards 310 | **336**, at 2 Mbit/s |
| … its first bound, as `a_replica_with_thin_links_delays_the_others_only_a_little` | 750, now over 7 s | 606 |

What else changed:

- Every case now has packets and error correction; only the last three old ones did. A sync ends with the next turn, 1 ms later, as before.
- A stopped replica is paused, so it keeps what its socket holds, and its writers go on sending. It used to lose its messages and get no appends.
- The long split needs the library, since a replica with a full lane refuses appends. The old world had no admission.
- The burst of demand is 20,000 real appends, where it was a call of `handle_demand`.
- Lost messages are dropped after the link's repairs, all that one peer delivered in one turn, where it was one transmit.

## Admission

Three replicas are 200 ms apart, and the writers call one of them for 20 s, at Poisson times where they were evenly spaced.
The model's capacity became a limit on the WAL's disk where it was hidden from round trips, and otherwise a cap on the links, 1.2 times as
large to allow for headers, repairs and votes. A real commit takes up to 14 ms more than the model's bare delay, so **15 ms is added to each
bound on a wait**; `a_lone_writer_waits_one_round_trip` holds the system to that. As before, every case checks that a writer's appends keep their
order, and that the replica holds at most 60 MiB of them.

| old case | new case, if renamed | bound | now |
|---|---|---|---|
| `a_flood_fills_the_link_and_barely_delays_a_light_writer` | all four: | the light writer is never refused, and the flood is | met |
| | `a_flood_of_small_values_barely_delays_a_light_writer` | 500 | 343 |
| | **`a_flood_of_large_values_barely_delays_a_light_writer`** | 500 | **699** |
| | **`a_flood_of_small_values_fills_the_disks`** | 22 of 25 MiB/s | **20** |
| | `a_flood_of_large_values_fills_the_disks` | 22 of 25 MiB/s | 25 |
| `floods_share_equally_whatever_they_offer` | | each 8 to 12 MiB/s | 9, 8, 11 |
| `waits_are_normal_two_seconds_after_an_overload` | | 202 | 213 |
| `a_slower_network_is_not_taken_for_an_overload` | | no refusal | met |
| | **`a_slower_network_costs_only_its_round_trip`** | 601† | **792** |
| `the_window_opens_for_a_burst_that_the_lane_can_carry` | **`a_burst_that_the_lane_can_carry_is_let_in`** | no refusal; 201 | **half are refused** |
| `the_pace_keeps_a_link_busy_and_its_queue_short_however_many_write` | **`a_full_link_stays_busy_and_its_queue_short_however_many_write`** | 3/4 of 3 MiB/s; the light writer is never refused; 300 + writers / 3 | **1.7 MiB/s; 8 and 33 refused** |
| `a_lane_of_ordinary_speed_is_not_blamed_for_long_round_trips` | | no refusal; 1,201† | 1,214 |
| `a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it` | | 240; 500 a second drain | 215; 753 |
| `large_values_that_come_together_enter_a_link_one_at_a_time` | | all written (now six, where there were four); 242 | 246 |
| `large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed` | | no refusal; 220; over 20 large values | 226; 174 |
| `only_fresh_appends_of_light_writers_draw_the_first_proposer` | | on the seven sites, fresh appends move the first proposer, and a backlog or large values do not | met |

† When every round trip suddenly grows, commits take longer than one of them for a moment (1,806 ms at a round trip of 1,200), which the model lane could not show.
So the bound applies from 2 s after the change, and throughout the run no append may wait over 1 ms for admission, which is what the old bound
allowed it. The second of these cases used to feed admission false signs of a queue of 1 s; now the round trips really are 1 s longer.
Likewise the links that heal are really throttled, to 25 Mbit/s for 3 s.

## Still switched off

Three cases were left switched off, and are now [expected to fail](bugs/t3-missed-bounds-were-hidden.md). The first and the last of these five have since been met, and run. These are their figures with [one uplink](one-uplink.md) and grants.

| case | bound | now |
|---|---|---|
| `a_slower_network_costs_only_its_round_trip` | 616; no wait for admission | 613, but some appends wait for admission |
| `a_full_link_stays_busy_and_its_queue_short_however_many_write` | 315 | 402, of which a detour costs 100 |
| `a_burst_that_the_lane_can_carry_is_let_in` | no refusal | some are refused |
| `a_burst_that_overflows_every_link_is_soon_forgotten` | 400 | 686 to 770 |
| `a_replica_with_thin_links_soon_costs_the_others_no_more_than_its_absence` | 310 | 318 to 354 |

We once changed a constant because of a test, and were wrong to. `a_stopped_first_proposer_is_passed_over` failed with 345 against 340, so we kept a replica that had failed
out of the hedging order for 2 s, and not 0.5. That only moved the handback out of the two seconds that the test watched. A second reader noticed. The constant is 0.5 s again, the test now
watches all five seconds, and it has 337. We did not make the handback cheaper: it costs Sydney 329 ms of flight and syncs, plus the jitter of four hops, so this bound has no margin.
