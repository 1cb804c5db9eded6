# Tests that their authors relaxed

**The problem.** When a fault test fails we fix the system. If the test was wrong, its replacement must be as strict, and
someone else must check that. Several had been changed unchecked, so a second reader went through every commit that took
a line out of a test. Seeds below are those of the commit that added this entry.

## Verdicts

| change | was the old test wrong? | was the new one as strict as it could be? |
|---|---|---|
| The simulator skips a rollback to when the disk was the only voter | Yes. Cut off, that disk hears nobody who knows better, which is the stated window. | **No.** It wanted a whole majority of every membership since, and so skipped a rollback to two voters, where the other would object. It now skips only if lost disks alone make a majority of one. |
| It does not demand the whole log after a loss during a backfill, a flipped bit or a removal | In part: the only copy can go, but it went too easily (below). | **No.** One such event switched the check off for every replica, entry and follower of the run. Now a hole is excused only if no member has the entry, and a lost store was alone in having it while another replica had jumped over it, or a removed member has it. A log that is trimmed too soon now fails too. |
| Its last phase has no load under 1 MiB of retention | Yes, but not for that reason. With the load, 5 of 2,000 seeds never converge; all five do with the same 1 KiB of retention and real replies in place of 512-byte ones. | **No.** It took the load away just where trimming outruns a transfer. Now tiny replies only slow the load, and `catch_ups_converge_under_full_load_with_a_kibibyte_retained` has all of it. |
| The process tests retry `BUSY` | Yes. Anyone is refused after a second in the queue, and a stalled machine can take that. | **No.** Every test of the port retried any `BUSY` for ever, so shutting out a light writer would have passed. Now only a refusal that took that second is retried. |
| The pace model's bound grew by one turn of the queue | Yes. A fair queue makes a writer wait for one append of each other: 100 KiB at 3 MiB/s. | Yes. The worst wait is 303 ms against 333, and with one rival 267 against the unchanged 300. |
| The harness's pause waits for the stop | Yes. It went on before the fault had struck. | Stricter. |
| The lab's read-back starts again when trimming overtakes it | Yes. Trimming is no stall. | **No.** It left it to the checker whether enough was kept, and that asked only the longest log for half of the retention. It now asks each log for all of it. |
| The lab's progress rule | Yes: a stall could excuse itself. | Stricter. It still excuses any refused append if its site got some answer within 20 s, so read `unanswered` beside the verdict; CI demands zero. |
| The alerts test was split between replica and follower | Yes. A replica has no follower's metrics. | Yes. Each name falls to one of the two. |
| A cut-off follower's subscription need only state *some* staleness (`4c9e773`, on no list) | Yes. The figure leaves out the time in transit. | **No.** Zero would have passed. The bound is back, less that time. |

The rest were formatting, tightenings, a duplicate, or savings of time that answered no failure that we can find: fewer seeds
with both many replicas and long round trips, at most 400 s of chaos, and the order of the audit's episodes. The last phase
still has no load if peers keep under 1 MiB of slots, since a copy can only be joined to slots that someone still has.

No exemption hid a wrong answer: 14,000 seeds passed under the narrower rules. But the second did cover for two defects.
One lost disk of three, or the removal of a live member, could lose acknowledged entries, which the guarantees had only
stated as a limit. Both were [then mended](skipped-entries.md), and the exemption narrowed again. What is left of it: a majority
of unfilled disks, and a member removed as dead. A backfill goes in order, so an entry that is gone for good also keeps it
from the later ones, until it is trimmed.

The tests that changed with those fixes, and with the work on overload, were read too, up to `222e244`. None is weaker. The
simulator's named tests keep their old plans, and pass on the new, contended ones as well.

## A third reading

Someone who had written none of it read the narrowings above, and every line that left a test from `222e244` to `0bdba42`. No limit, seed
or load was eased, and neither the lab's checker nor the simulator's checks changed in that span.

| change | verdict |
|---|---|
| The narrowings | Each is at least as strict as what it replaced. The slower load applies only to tiny replies, and those runs had none before. |
| The lab's rule for trimming | Stricter, but not exact: it allows an entry 128 bytes beyond its value, where the store adds 18 and the key. With values of 1 KB, a log about a tenth too short would pass. The simulator counts exactly. |
| The test of a lane whose owner was away moved from 100 ms to 500 ms | As strict. The code had gained a second threshold on purpose, and the test now pins both sides of each. |
| `a_replica_that_is_behind_keeps_no_more_slots_than_a_history_has` retired once more before its first assertion | **Slightly weaker**, though it answered no failure. It now asserts before and after. |
| `a_log_with_gaps_reads_alike_from_memory_and_from_a_file_that_is_still_open` halved its spacing of marks | **One case was traded for another.** It now runs both. |

## A fourth reading

The same again, from `0bdba42` to `6126b0e`. No limit, seed or load of a fault test was eased, no existing scenario changed, and the checkers only gained rules.

| change | verdict |
|---|---|
| A test of round trips took a sample of 500 ms, after one of 100, for a queue, and now does not | As strict. The code now takes a leap for a longer path on purpose. A new test pins both sides of that threshold, and the helper that makes a queue, now in two steps, makes the same one. |
| The bound on unfinished messages grew from 321 symbols to 2,113 | Looser by design: a resent symbol may be that old. It is still the code's exact bound. |
| The Go and Python routers' tests | Stricter. A failed call used to count as answered. |
| The intruders speak `live/2`, and the one from the future `live/3` | As strict. It had lagged behind the wire version. |
| The tests of transfers, disks, the checker and the router were split into files | Line for line the same, but for two helpers. |
| The audit's `wipe` also mends the disk; its read-back keeps its session; the transport's garbage has resends too | As strict or stricter. |
| The lab's rule for trimming, a tenth too lenient above | **Tightened.** It counts what the store does, 18 bytes and the key, and catches a log one byte short. Only a lease's entries are rounded up, by a key. Four CI scenarios with 1 MiB retained, all trimmed, pass it. |

Reading the product's changes found one bug. Under a cap, a report whose clock leapt by four minutes made the cap's growth zero times
infinity, and the pacer then crashed the replica (now `a_leap_of_the_peers_clock_leaves_the_rates_finite`). It takes a faulty peer. The tests with garbage
missed it because random reports hardly ever set a cap, which takes three heavy samples in a row.

## A bug, from reading the consensus against the hazards

**A replica that restarted 336 times stopped its peers from applying.** Each run has a lane, the table of lanes is bounded,
and a sealed lane left it only with the slots that name it: after 96 MiB or 32,768 slots, which is hours on a quiet cluster.
With the table full, the batches of any new run were dropped, a replica's own among them, which nothing fetches again.
The history now gives way once the table is half full, and commands wait while their lane has no place
(`a_peer_that_restarts_again_and_again_does_not_fill_the_table_of_lanes`, and what is now `a_lane_is_bounded_and_stops_growing_ahead_of_its_disk_or_without_space_in_the_table`).
The simulator missed it because a run has a few dozen starts, and they strike every replica, which empties its table.

We found no schedule that breaks agreement, durability or the order.

## A warm-up that was lengthened after a failure

`replicas_that_stop_together_are_found_out_together` failed as first written, at 872 ms against its bound of 635, and its author raised the warm-up from 4 s to 20 before
committing it. A second reader found that this did leave something out: a client under about 8 s old has saved too few hedges to pass four dead replicas. It waits 872 ms where a
settled one waits 572; before these changes they waited 2,005 and 900. **The young client still misses the first bound.** The test now plays both, and holds the young one to 1,000.

The client was [later fixed](young-clients.md). The test holds clients of five ages, from 0 to 20 s, to the first bound.

## A fifth reading

A second reader, who had written none of it, read the changes to existing tests and checkers from `0c7d923` to `aa59356`, and two older
commits that the readings above had missed. No existing scenario changed. One bound was lowered without a word, and is back.

### The check of progress

[The new check](progress-check.md) is far stricter than the old: it counts refusals, hogs and late answers, and the verdict says
how many appends were shed. But four doctored histories got the wrong verdict. Each is now a test, which failed before the check was mended.

| history | verdict before | now |
|---|---|---|
| A hog overloads its site's uplink or the machine, and a light writer is refused | Excused; on the machine, at every site | A hog's load excuses only hogs. |
| An append waits 19 s with a majority in reach, and its site is cut off for the other second | Excused, and not counted as shed | An outage excuses nothing once the append has had a majority for 10 s on end. |
| A rival for a lease never gets an answer | Not checked | A breach. Only its refusals are exempt. |
| Two overloads, and between them a lull of 9 s that does not quite empty the ideal queue | If the second peaked lower, **400 appends were blamed** that it would have excused alone. If not, the whole lull was excused. | A queue that has shrunk, and then grows by 1 s of work, is in a new overload. |

What it still lets through:

- An overload excuses *any share* of a site's appends, however small the excess, if one append there is answered in the next 20 s.
  That answer may come after the overload. So the check does not show that throughput holds its peak: read the count of shed appends.
- A burst of 1 s of work is an overload, although a client's patience would outlast it. On links of 1 Mbit/s, one value of 1 MiB is.
- A lull between two overloads is excused if it drains less than 1 s of work.
- A hog is measured against one way through one replica, though relays could carry more.
- A refusal of a lease's rival is exempt whatever its reason, and reads are never checked for progress.

It errs the other way in one place: it counts the links out of a stopped replica as capacity for copying.

### Tests that were moved or changed

| change | was it as strict? | what it no longer catches, or what was done |
|---|---|---|
| The waits, [moved to the player](player-tests.md) | Yes, where they run: the same bounds, windows and sites, with more of the system. | |
| Admission's cases, moved likewise | **No.** Throughput also counted what was written after the load had ended, up to 3 of 22 MiB/s. | **Restored.** Each wait is also allowed 15 ms more, which a lone writer needs (214 ms at a round trip of 200), and two bounds skip the 2 s after a change of round trip. |
| Five of those cases are `#[ignore]` | **No.** Their bounds are intact, but guard nothing. | A light writer refused or delayed on a full link; a refused burst that the lane could carry; slow recovery from overflowing links; a wait for admission when round trips grow; a thin replica that goes on delaying the others. |
| The link's tests count a batch as shed after 50 ms | **No.** The old sender took a batch at once or shed it, so a needless wait of 49 ms would have passed. | **Restored:** a batch must be pulled in its own millisecond. |
| `a_longer_path_is_not_taken_for_a_queue_for_long` fell from 65% of the link to 50% (`342d5e9`, on no list) | **No**, and the commit gave no reason. | **Restored.** It passes at 65%. |
| Three of the link's tests were ignored in `342d5e9` | They have run again since `04e773d`, with their bounds unchanged. | |
| The transport's thin link watches the estimate, and not shedding | Nearly. It pins both sides of the estimate, and a link that pulls sheds no batch. | A link that estimates well and then sends too little. The link's own tests catch that, but not over real sockets. |
| Admission's unit tests (`04e773d`) | They follow two deliberate changes, exactly: a backlog has a least share, and one append of any size is light. But the test of a writer's share of the queue went from fresh appends to a backlog. | It has a fresh writer again. A writer's first large value now counts as demand; the player's case shows that a stream of them does not. |
| The client's `a_replica_that_is_behind_…` | It asserts the opposite, by design: such a replica now answers appends. | Nothing leads a client away from a replica whose position stands still while it answers, so its stale reads may grow old. One that pulses and never answers is still tested. |
| `the_store_takes_the_slots_at_hand_before_it_copies` | Yes. One clause was inverted for the same reason. | |
| The seeds let a ticket come back after its call was answered | Nearly. It must still come once, with its own command, from a later slot, and an early outcome must be the log's. | A command that admission has let go of and that enters the lane all the same, or that never comes back. The first is harmless, since a request is applied once. |
| The seeds let a state copy pass a barrier | For reads, yes: the copy had to be later than the call. But an expiry could be called applied without being in the log. | **Tightened.** The command must be in a slot that the copy covers, after the call. |
| The seeds no longer tell a replica that a slow link is thin (`f4d69c0`) | The call is gone, and the real estimate runs in its place. | An estimate that is too low for ever. No seed has a link with a cap; only the player does. |
| Bad strategies get an hour more for each phase, and four times the work | These seeds are new, and the others keep their bounds. The work was raised after a failure, and is needed: seed 9727 exceeds the old bound. | Under a bad strategy, a stall of under an hour or a storm of under four times. Seeds 9,000 to 9,299, which CI runs, pass with neither allowance. |
| The simulator's misbehaving minority, its narrowed excuses, the young client, the deaf source, the subscriber's tenth | Stricter. | |
| The lab's stream under a cut of its acknowledgements may pass 11 packets, where it passed none | The old test was wrong: TCP sends its first window. | |
| `178e5fa`: a refused call ends by a margin, and not at half its time | The calls in doubt must be settled 2 s after there is room, where it was 3: stricter. But no case was left in which a call ends *at* half its time. | **Restored.** |
| `7cb5cb7`: the check of progress skipped hogs | **No.** Hogs came with that commit, but a hog could have been starved on an idle network. | `7740775` checks them. |

### The unit tests that the split deleted

`a899b6e` deleted the consensus's unit tests. Each one about agreement has a successor, judging by their names and subjects, and [the mutants](mutants.md)
bear that out. Those of the rate controllers went with their code. But about 60 covered code that still existed, in **the strategy, which was left with 2,600 lines and no
unit test**. They pinned whom to ask for a lost batch, the choice of a relay, how far to name a lane that spreads badly, when to hedge, the ranking and its probation,
a peer's lateness and jitter, and the cadence of heartbeats. `crates/core/replica/tests/together` keeps the outline of a few.

No mistake there can give a wrong answer or stall a majority. But one that costs less than the slack in the player's bounds, or that needs a situation which
no case plays, was caught by nothing: a first proposer that flaps for small gains, a replica's own stall held against its peers, or needless relays.

They have since been written again, in `crates/core/strategy/src/tests` and `peers/tests.rs`. One fixture gives a real `Agreement` the batches and votes of real peers,
and gives the strategy whatever statuses and heartbeats a test scripts. The tests pin each rule to the millisecond, as the old ones did, and together run in about a second.

| old tests | successors | what has changed on purpose, and is now pinned |
|---|---|---|
| `lane/fetch`, all 8 | `fetch`, `requests` | A peer that misses its deadline loses the request to another. A far peer's time is bounded by the majority's pace, and no longer grows with each try. A long repair is split among peers, and not asked of the owner. A first request names 64 batches. A full link is one whose sender says so. |
| `lane/relay`, all 6 | `relay` | |
| `lane/spread`, 3 of 5; `replica/propose`, 1 of 2 | `spread`, `open` | A lane is named as far as a majority holds it, and not all. After a retry delay its owner counts in that majority. Distrust lasts 500 ms, and not 2 s. An owner with a full link is distrusted at a gap too. |
| `replica/hedge`, all 11 | `hedge` | A batch that an heir would leave out is owed after a retry delay, when the heir would name it. An heir's time is pinned only to a range, and to begin with the handover. |
| `replica/open`, all 7 | `open`, `retry` | Decisions are not asked for again on each small advance. |
| `replica/order`, all 5; `peer/ranking`, both | `order`, `order/tests.rs` | |
| `peer/link`, 4 of 6; `peer/table`, the typical slack | `peers/tests.rs` | The slack is the majority's and not the median, and one peer's is bounded. |
| `replica/view`, 5 of 10 | `peers`, `whole` | |
| `replica/send`: heartbeats, work, the spacing of news, the cut-off lane, and the two on reports | `cadence`, `whole` | |
| `replica/apply`: the two on whom to copy | `catch_up` | |
| `replica/receive`: direct and relayed batches, the round trip, and no relay without room | `fetch`, `peers`, `relay` | |
| `replica/identity`: a new disk asks for its vote once | `whole` | |
| `lane/mod`: a gap in the owner's stream | `fetch` | |

These have no successor.

| old tests | why |
|---|---|
| `what_befell_many_lanes_is_held_against_none`, and the two on an owner that was long away | Those rules are gone. |
| The two on a link's queue and room, the three on congestion, and in `replica/view` the four on capacity, overload and laggards | The strategy no longer infers a queue from round trips, nor reports laggards. The links measure their own capacity. |
| `lane/supply`, all 4; the two on passing on a lost owner's lane unasked; the parts of three more that read what a heartbeat asks for or whether a repair is unfinished | **The code exists in a new form, and they are still owed.** It was being rewritten when the others were restored. |
| The case of a first proposer that is no member | Agreement drops such a replica from every order, so the fixture cannot reach that state. |
| Single cases within restored tests: an heir's time once the handover is decided; a dropped lane that frees its place for a relay; waking an idle peer through a whole strategy | Since written, in `hedge`, `relay` and `whole`. |

New tests cover what came later: the pace against every combination of three bad peers out of six, the splitting of requests with their deadlines and windows,
a first proposer that covers one batch now and then, and a slow minority that holds back a lane.

To see the tests fail, we broke 116 rules by hand, one at a time. The first draft missed four: the window after a small request, our own lane, a sealed lane,
and a removed replica's place in the order. Now every one is caught, and every new test fails under at least one. They found no bug in the strategy.

Three changes to tests after the fifth reading have **not** been read by anyone else: an outcome may now answer a command that agreement has applied but the store has not
been given (`3412be7`), the links' test world has jitter (`a836830`), and the test of small disks has a second case (`c055c5e`).

## The sixth reading

A second reader went through the tests that changed after `c5c8c6f`. Most are as strict as before. These were not.

| test | finding | now |
|---|---|---|
| `a_stopped_first_proposer_is_passed_over` | A constant had moved the handback out of its window. | [Undone](player-tests.md#still-switched-off), and the window is wider. |
| The simulator's rule that whole disks are never given up | It was wrong for seed 1075. A joiner was killed 8 ms after its first start, before any peer knew its disk, and had to copy the store again. Our first replacement also excused a joiner whose request for a vote was pending. | Only a replica that was never ready to vote is excused, and no hole in the log is. |
| The seeds' check of trimming | Once any replica shared its disk, it checked none. | Only that replica is exempt. The bound still goes by the smallest disk. |
| The successor of `growth_is_refused_only…` | It has no case of one or seven voters, nor of the choice among live voters. | The cases with a live majority are back. Those without one are in `a_replica_without_a_live_majority_…`: such a replica now makes the append wait where it used to refuse it. |
| `a_small_machine_may_shed_what_a_large_one_must_carry` | Its fixture now offers twice as many appends. | It offers 5,000 a second again. |
| `a_removed_members_key_cannot_forge…` | No recording can pass the handshake, so its control uses another grant. | Accepted. |
| The lab's check of trimming | It allows 4 bytes more for each keyed entry. | Accepted: the old one left out the stored payer. |
| Process tests that run a copy of a majority (`with_staging_copy`, the followers' `staging` and `swap`) | They now run `quorumline vouch` first, as an operator must. Their checks are the same. | Accepted: one step is added and no assertion changed. |
| The simulator's "a twin's disk cost a replica its vote" | It excuses a replica that a twin's *snapshot* has put in doubt, since [that is a witness's word](bugs/l2-forgotten-accuser.md), and demands that it votes again. Copied files are held to the old rule, and any other doubt of a whole disk fails. | Accepted, though it is weaker by exactly the cost that L2 records. It does not check that the twin made those votes, but a false accusation fails every seed without a twin. |
| `a_replica_from_before_the_lineage_returns…`, and one of three rows of `a_suspicion_ends_once…` | Yes: they demanded that a disk which is only old [stops as forked](bugs/m13-many-restarts.md). It must now give up its data, and is still never verified with it. | Accepted: the first now also forbids a false alert, and the row that went tested a suspicion that no longer exists. |
| `two_thousand_seeds…` no longer asks for "is put back with no witness" (7206b2f) | That count was new, and is rare in those seeds. | Accepted: `copied_files_need_no_witness_and_no_grace` demands 20 of them. |
| A quarter of the seeds put disks back as copied files, in place of half (2d23080) | Snapshots need the rarer coincidences. | Accepted: it moves back towards 4bda1e4, where all were snapshots. The 500 seeds that differ also passed once as snapshots. |

The reader did not get to the clients' recordings, or to the changes in the lab's network and the player's models.

The reader also saw, without reproducing it, that a joiner may ask for a vote on a majority's word and then give up its disk on one peer's. The log would then name a disk that is gone,
which loses nothing but spends one of the tolerated failures. The simulator now fails if that happens, and [a disk that has voted needs a majority's word](copies-of-a-cluster.md#what-fresh-seeds-found-later).

## Changed with the fixes in `bug-*.md`

| test | change | why it is as strict |
|---|---|---|
| `a_page_stops_among_many_deleted_keys_but_only_once…` | Replaced by `a_page_stops_among_many_deleted_keys_and_the_next_goes_on_from_there`. | It pinned the unbounded page of S6. The new one also demands that the last live key is reached. |
| The state machine's random requests, and `whatever_a_follower_sends_in_any_name…` | Their followers are first granted rights, and the table of services has two more places for them. | Since S5, a follower without rights is denied, and those requests would test nothing. |
| `a_command_from_a_later_version_stops_the_machine` | The later version is 5. | 4 is now known. |

A second reader accepted all three. The listing's test still pins the count of each page, and now also its end. The random requests have the one free place for a service that they had,
and every assertion is unchanged. In `whatever_a_follower_sends_in_any_name…` only the honest follower gained rights, and the thief's appends still lie under its own prefix. Version 5 is the next one, as 4 was.

## A retry starts in doubt

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `an_append_that_never_left_is_reported_as_not_written`, and the lab's client, call `with_unsent_id` in place of `with_id` | It demanded "not written" for an ID that an earlier call may have written. | The assertion is the same, and `with_unsent_id` does just what `with_id` did. Both make their IDs for one call. |

A second reader agrees: the assertion is unchanged, the lab sends each ID in one call, and new tests cover `with_id`.

## Changed with the fixes after 4bda1e4

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `an_append_that_a_catch_up_may_have_skipped_is_not_called_too_old` | It had another lane's `TooOld` answer both waiting copies, which is [W4](bugs/w4-refusal-for-other-attempts.md). | Each copy now meets `TooOld` itself, and must get the same answer as before. A second reader accepted it: the assertion is unchanged, and the next test demands that another lane's `TooOld` answers nobody. |

## A restore leaves a gap

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_backup_under_load_restores_as_a_new_cluster` and `a_lone_survivor_gives_a_backup…` give `--first-position` | They demanded that a restored log end at the backup's position, and the first that it use the next one again. | They still compare every entry and key, and demand the exact end, and the exact next position. The backup's position comes from its file. |
| `audit/attack/restore.go` counts new entries from the restored cluster's position | It counted from the backup's. | The same probes over the same 400 entries, and one more: that this position is above the old log's end. |
| The test of the machine's unknown version uses 3 in place of 2 | Version 2 now exists. | It is still the next one. |

A second reader agrees with these three. The backup tests lose only the reuse of positions, which was the bug, and `restores.rs` covers the default first position. The audit's probes are the same, and 3 is
the first version that the machine does not know.

## Rules of the check of the promises

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `audit/promises`: "ordered streams land in order" | The predecessor may be absent if it got `QUOTA_EXCEEDED`, or was open and unanswered under a tight quota. | The promise is that it has an *outcome*, and the old rule objected to that one. Any other absence, and any wrong order, still fail. |
| `audit/promises`: "acknowledged appends are in the log" | It compares every entry of a batch that a replica showed, and skips those that none did. | The old rule skipped an unseen first entry, and called an unseen later one lost. A world with any unseen entry still cannot pass. |
## Changed while fixing the known bugs

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_store_that_nobody_can_check_is_set_aside_and_copied_again` | Its staging copy [sometimes decided enough empty slots](bugs/t0-a-test-raced-its-own-copy.md) for the peers to prove a fork, and exit 65 is then right. | It keeps all its assertions, on a store that nobody can ever check. The old steps run as a second test, which fails unless the store is set aside or refused. |
| The simulator's check of a follower's keys and log | Entries now have a mark, which is [relative to the follower's prefixes](bugs/w2-half-a-batch.md) and absent from snapshots. | Keys are compared by position, key and value, as before. The log must also have the right marks, and end with a request. A second reader accepted it: nothing that was compared is left out. Its marks come from the same machine, so other tests must check where requests end. |
| `another_programs_files_do_not_keep_the_disks_full_once_the_keys_are_gone` | It pinned the trimming of a low disk, which lost acknowledged entries. Now `keys_can_be_deleted_beside_another_programs_files_and_a_lower_retention_frees_the_newest`. | The same load, and the same checks after the operator's one new step. `full_disks/retention.rs` adds that no entry goes before that step. |
| `our_own_log_is_kept_only_if_the_source_can_still_fill_the_gap_after_it` | It pinned that a source's short log deletes the receiver's. Now `the_gap_after_our_log_is_given_up_only_if…`. | It checks both sides of the new bound to the byte, and that the old log goes once the retention is fetched. |
| The seeds' cure of small disks | Writes had to resume beside other programs' files of a fifth of the disk, which only trimming below the retention could ensure (seed 41028418). The operator now removes them from a disk that is still low 30 s after the deletes. | Writes must still resume, and no disk may stay low. Disks that no other program shares get no such help. |
| The seeds' check of trimming | It asked for 1/34 of the smallest disk, for nothing on a crowded one, and only at the end. | It asks for each store's whole retention, at every checkpoint. |

## A removed member's batches

| change | was the old test wrong? | was the new one as strict as it could be? |
|---|---|---|
| The simulator's "has dropped a batch on which a vote rests" also leaves out a member whose removal is retired and not yet applied | Yes. That member's lane has left the retired cut, so its retired batches counted as named again, and no later slot can apply them. | Accepted by a second reader: a lane leaves a cut only when its member is removed, so no other batch is excused. It missed the case of seed 1912, below. It already left out a member whose removal is applied. |

## The simulator's operator helps less with disks

| what | why the old one was wrong | why the new one is as strict |
|---|---|---|
| The operator enlarged a full disk while another was lost | It hid [a deadlock](bugs/f8-a-small-disk-stopped-all-commits.md). | It applies only to what is still open: the disk is smaller than the lost one, and has no room even for a vote. Before, no room for a batch was enough. It still comes only after 30 s without a slot. |
| Other programs halved their files as soon as any replica was short of room | That also ended waits which the replicas must end themselves. | They do so only once deletes have stood still for 15 s. It now covers a replica that has no room to start, which used to fail the seed for the reason below. |
| A bare majority was excused from deleting as soon as one copy had failed | [The known issue](bugs/f8-a-small-disk-that-is-needed.md) is only that deletes stop. | It is excused only once they have stood still for 15 s. |
| Any write that overfilled a disk failed the seed | An empty store is made before there is a budget. A real disk refuses that, and the server waits. | Only that step is refused, and the replica must still return. Every other write fails the seed as before. |
| Small disks came in ones, threes and fives | Seven replicas [deadlocked](bugs/f1-wal-crowds-out-every-store.md). | A sixth of those seeds have seven, taken from the share of three. |

A second reader found all five old rules wrong, and the last four new ones at least as strict. The first was weaker in one way: it enlarged a disk after 15 s without a delete, even while slots were being decided, and then at every look.
It waits 30 s without a slot again. It excused [one more bug](bugs/undecided-slots-fill-every-wal.md), and went with that.

Another reader, who had not written that change: **accepted.** The timer is again that of `f0e09e4`, and each disk that it enlarges would have been enlarged there. "No room even for a vote" is a little generous: the test is three eighths of a unit,
and a replica whose store needs nothing votes down to a quarter.

## Changed with the fixes for full disks

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| The seeds' check of a discard | It demanded a majority *beyond* the store's slot, and of a lost disk too, which is [the deadlock](bugs/f3-two-old-stores.md). | A majority of the others must still have synced that slot, and one a later slot. Only a disk that the simulator has itself lost, and that does not vote, is excused from the majority. |
| `only_a_batch_that_is_long_behind_a_gap_is_written_again` | It demanded a rewrite behind a record that stays, which is [the bug](bugs/f6-wal-filled-with-rewrites.md). | It makes the same three checks, with the rewrite once that record has gone, and adds that there is none before. |
| `a_replica_that_must_replace_its_store_waits_for_the_room_to_start` | It demanded the wait beside a damaged store, which is [the bug](bugs/f8-waiting-beside-a-damaged-store.md). | The store is now missing, so there is nothing to free. The wait and the recovery are checked as before. |

## A broken mark is damage

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `one_broken_mark_costs_nothing_and_the_other_vouches_for_all_but_the_last_group` | It pinned that a WAL opens on its earlier mark, which [hides the loss of the last group](bugs/l3-damage-passed-for-a-torn-tail.md). | `no_broken_mark_hides_the_loss_of_the_end_of_the_log` demands damage for the old test's cut, and for every other. `synced_records_survive_any_crash_and_no_crash_looks_like_damage` is unchanged. |
| `a_restart_goes_on_waiting_for_the_log_unless_no_peer_has_it` | One hole that every peer had [excused all the others](bugs/l7-ready-before-the-backfill.md), for as long as their reports said so. | It demands that the replica wait while any missing entry is not lost. The verdict now lasts, since it takes every member's word on every hole. |

## The seeds' power losses and voted batches, read a second time

| change | verdict |
|---|---|
| A corrupted WAL may also lose power | Stricter. It removes an excuse, and changes no check. |
| A crash may come at any of 8 steps of an append, where there were 5 | Sound. An append has more steps now, and the first five are still drawn. |
| The check of voted batches skips a disk ID that was given up, and the batches inherited from it | Sound. Such a disk counts as lost, and the seeds check elsewhere that a whole disk keeps its ID. Only batches that it had applied are inherited, and a vote may skip those anyway. With the fix taken out, the check failed 3 of 384 fresh seeds. |
## An event's ID carries its epoch

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `events_give_a_snapshot_then_the_tail_and_resume_by_their_ids` compares the position in an ID, and not the whole ID | It pinned an ID that [a copy of the cluster accepts](bugs/w9-clients-mixed-histories.md). | It demands the same position, and still resumes from a bare one. `server_sent_events_do_not_resume_at_a_copy` resumes from a whole ID. |
## A second reading of the changes for retention

| change | verdict |
|---|---|
| `another_programs_files_do_not_keep…` | As strict. It demanded the trimming that lost entries. The deletes must still pass before the operator's step, and all later checks are the same. |
| `our_own_log_is_kept_only…` | Stricter. Both old bounds are kept, the new one is checked to the byte, and the log that remains must be the source's whole log, where it was empty. |
| The seeds' check of trimming | Stricter. It missed discards, which raise no first position, so those now have a check of their own. |
| The seeds' cure of small disks | Needed, but too wide: it would also have rescued a store that was stuck behind, kept garbage or failed to trim, on any shared disk. Now the store must be current and within its retention, and the disk must have room with a log of one unit, which is what the old rule trimmed to. |
| `a_store_that_nobody_can_check…` | As strict. The replacement keeps every assertion. The old steps also accept exit 65, which is right for a store of another history, and fail if it is used. A false accusation would fail the replacement. |

## A library's debug assertions

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| Tests build h2 without debug assertions | [One of them](bugs/h2-debug-assertion.md) could abort a server whose peer was killed, which no release does. | No check of ours changes, and h2 runs as it ships. Read a second time, below. |

## An append waits for the check of its mark

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_copy_that_is_too_short_to_check_acknowledges_nothing` is merged into `…_writes_nothing`, in each language | It waited for an unknown outcome, which came because the copy wrote the append. | Every reply must still be an error. One must now name the other history, and the copy's log must stay empty. |
| `a_replica_that_lags_tells_its_own_sessions_from_those_of_another_history` retries the foreign append until the error names the other history | Any error passed, after 20 s. | Every attempt must fail, the log must lack the append, and the store must still be empty. |

A second reader, who had not written them: **both accepted, and stricter.** The first old test demanded the bug's own symptom. Both new ones also look at the log.

## A follower counts a restart by the uptime

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `staleness_outlasts_a_correction_of_the_wall_clock_and_a_restart` expects less than an hour in both cases | It demanded decades if the clock was corrected while the follower was stopped, which the uptime now measures. | The lower bound is unchanged, and the upper one holds in one more case. |

A second reader, who had not written it: **accepted.** Decades were one true answer, not the only one, and the bound that is promised is checked as before.

## A follower counts the cluster's moves

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_full_follower_acknowledges_nothing_while_its_sources_differ_beyond_its_copy` runs its copy as a snapshot, without `vouch` | A vouched copy among two sources is now refused outright, so the unknown outcome that it waits for would never come. | Its assertions are unchanged, and a copy without the mark is the harder case. |
| The same test makes the original's log as long as the copy's | It timed out once in about 75 runs. If the follower first meets the copy once that is longer, its request IDs are from the original's future, so no append has an outcome. Forcing that order hung 4 of 4 runs, and none now. | Its assertions are unchanged, and the two logs still differ beyond the follower's copy. |

A second reader, who had not written them: **both accepted, and one gap closed.** No assertion changed. But the first left no test of a full follower beside a *vouched* copy, which
`a_full_follower_forwards_nothing_to_a_vouched_copy_that_it_reaches_first` now is.

## Old requests are marked at the upgrade

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_request_from_before_the_upgrade_is_read_whole` is replaced by three tests in `old_requests.rs` | It gave a present store two entries that were marked as whole requests, so no fix could have passed it. | They strip the marks from real batches, and demand that no read ends within one. The case that is open is still expected to fail. |

A second reader, who had not written it: **the old test was wrong, and the new ones were tightened.** They set the store's flag by hand, so none would have failed if opening an old store had not noticed its version, or if a start
had not called the marking. They now open a manifest of the old version, and crash from the first step on. `a_start_finishes_a_marking_of_old_requests_that_was_cut_short` covers the call.

## Stamps and `vouch`

| change | was the old test wrong? | was the new one as strict as it could be? |
|---|---|---|
| `a_copy_shows_and_an_original_never_looks_like_one…` expects two stamps in place of one | Yes: it pinned [that no stamp outlasts a start](bugs/backup-across-a-restart.md). | Accepted by a second reader. The number is still exact, and the checks of copies are unchanged. |
| `a_hello_of_the_last_release_is_understood` is removed | The two releases no longer link. | Accepted by a second reader: the code that it tested is gone. `only_peers_of_this_cluster_and_version_get_in` now tries the last wire version as well as the next. |
| `a_staging_copy_and_a_replica_that_was_away…` also vouches for the replica that was away | Its original is moved as well, so that replica [now needs an operator's word](bugs/vouched-staging-volumes.md). | Accepted by a second reader. The checks are the same, and with that word only the stamp keeps staging's disk out, as before. |
| The simulator's "has skipped an entry which a majority lacks" also looks at a store's trimming after each response to a transfer | Yes. It allows what some store has trimmed, but looked only at checkpoints. In seed 61002744 with `--copied-files`, a catch-up trimmed by its retention as it installed, and a peer acted on that 30 ms later. | Accepted by a second reader. The rule is the same, and the same trim counted from that store's next checkpoint on. |
| "Has dropped a batch on which a vote rests" takes a removal's slot from the reference log too | Yes. In seed 1912 the replica was so far behind that its own cut had no lane of the removed member, so that lane's retired batches counted as named again. | Accepted by a second reader. It excuses only a member whose removal that replica has retired. |

## A second reading of the later changes

All by reading the diffs.

| change | verdict |
|---|---|
| The seeds' check of a discard | Accepted, though it is weaker in the two ways that the fix needs. A majority at the same slot has all that the store has. A lost disk is among the minority, so nothing may depend on it. The check of single entries is skipped once any store was lost, so a discard on one voter's word is checked only by its slot and by the later checks for loss. |
| `only_a_batch_that_is_long_behind_a_gap…` | Stricter. The rewrite is still demanded, and now also that a held batch or a register prevents it. |
| `a_replica_that_must_replace_its_store_waits…` | As strict. Only the fixture changed, and `a_damaged_store_gives_way…` has the damaged store. No test is left of a damaged store whose deletion frees too little. |
| `one_broken_mark_costs_nothing…` | Stricter about loss: every cut, in either mark of every segment. It no longer demands that a WAL with one broken mark opens, which is the fix's recorded cost. |
| `a_restart_goes_on_waiting_for_the_log…` | Accepted. It adds the case that was wrong. Its last step, that the verdict is taken back, went with that behaviour, so all now rests on the store's count of lost entries, which this test takes as given. |
| `events_give_a_snapshot_then_the_tail…` | As strict about positions. The rest of an ID is checked by its effect: the original accepts it and a copy refuses it. |
| Tests build h2 without debug assertions | Accepted. It turns off all of h2's, and not only the one, but none is in a release and none is ours. It hides no behaviour of the binary that ships. The miscount itself was explained only by reading. |
| The player puts copied files in doubt (5a80012) | Accepted. It had played them as a snapshot, which a real start can tell them from. It now writes the record that `doubt_if_copied` writes, on the same condition. Only `ci/old-copy` is affected, which is new since 4bda1e4, and no check changed. So the player does not test that a copy is noticed; the seeds and the process tests do. |

## The check of the promises

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| "no event of a subscription ends in the middle of a batch" passes a response of `SubscribePaced` whose last entry is marked `continued` | The wire now has pieces, which a subscriber joins. | A part without the mark still breaks B8, and so does any part on `Subscribe`. Each piece is still compared with the log, and a new rule refuses a mark at the end of a request. `4bda1e4` still fails, 2,266 times in `batches`. |

A second reader, who had not written it, judged that change (d4b2735) by reading it: **accepted, as strict about where a response ends.** All that newly passes is a response of
`SubscribePaced` that is marked and does end within a request. An unmarked part, any part on `Subscribe`, and a read of keys that shows half a request still fail. D18 still compares
each piece with the log and allows no gap, and a broken call goes back only to the last whole request. An empty response inherits the mark, but fails the new rule if its position has left the request.
Three things are not checked:

- Only the mark of a response's last entry is recorded. If an earlier entry lacked its mark, a subscriber that follows the API would show half a request, and the check would pass.
- The recorder joins pieces itself, so it says nothing about how the libraries join them. Nor does B8 ask that a piece is ever finished, or that only a large request is split.
- The new rule excuses a mark between any two adjacent deletes of one lease's keys, even if they were separate requests. The old rule passed those too.

A second reader, who had not written them, judged the two rules that were replaced [above](#a-restore-leaves-a-gap):

- **"ordered streams land in order" (D8): accepted.** The promise asks for an outcome, `QUOTA_EXCEEDED` is one, and D39's rule checks that it was deserved. One gap remains: a predecessor that was
  never answered is excused while the quota is tight, though it may have had no outcome. The record cannot tell, and only `whole-log` sets a quota.
- **"acknowledged appends are in the log" (B1): accepted.** An entry beyond the log's end or with other content still fails, and a world with an unseen entry cannot pass.
  The rest of a batch whose first entry is unseen is now compared too.

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `tools` waits for up to 20 s until a lone replica and its follower have opened their ports, before it probes them | It could ask within milliseconds of the start. A closed port then broke D62, and passed for D33's refusal of a read. | The probes are the same, and a port that stays closed still fails D62. It now fails D33 too. **Accepted by a second reader:** no condition was dropped, and a follower that never opens its port, which used to pass, now fails. The probes do come up to 200 ms after a port has opened, and the first answer of `/livez` is not judged; the old ones met that instant only by chance. |

## The audit

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| "exit code after a full disk: 1" became the rule "a full disk refuses, and loses nothing" (`audit/attack/full.go`) | `quotas.md` says that a replica does not exit for lack of space. So the old rule failed a right replica, and scored F5's exit as kept. | The fault is the same. Any exit is now a breach. The replica must say that it is out of space, acknowledge no value, refuse one with a documented code, still give all of its earlier log 8 s later, and commit again in the same process. Two new episodes do that with four to seven full disks. `f0e09e4` fails it when a refused write closes the ports. |
| A forbidden call at a follower is sent again while it gets `OUTCOME_UNKNOWN` | A follower that changes its source in mid-call has an attempt that nobody answered, and `clients.md` makes that an unknown outcome. It happened in two of two runs on a busy host. | The call must still end in a refusal, within the usual patience. No attempt is recorded, so one that was written breaks "nothing is invented". Replicas get no second try. |
## Changes of members

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_member_stays_while_the_rest_need_its_log_unless_it_is_dead` (renamed), `a_leaver_is_alive_for_as_long_as…`, `a_member_whose_log_is_needed_stays_while_any_member_hears_it` and `a_change_needs_a_majority_that_is_ready…` call the leaver lost | They expected silence alone to let a needed member go, which was [the bug](bugs/m16-silent-member-removed.md). | The assertions are the same, and now show that even that word removes no member that is heard. |
| `a_member_whose_log_is_needed_stays_through_a_short_silence` is renamed, and expects `NeededButSilent` | The refusal has its own error, which names `--lost`. | It still demands a refusal after 5 s, and now after 65 s too. |
| The simulator's operator calls a member lost when refused, and only then is its log excused | It excused any member that the asker did not hear. | Stricter. |
| `a_removed_member_cannot_forge_a_slot_for_a_replica_that_missed_the_removal` became `…that_hears_nobody_else`, and is still expected to fail | It sent its forgery once, so a wait of 2 s would have passed it without curing anything. | The forger now answers live, for 6 s. The assertion is the same. |
| `a_replica_that_lags_answers_the_appends_whose_outcomes_its_peers_forgot` checks the promises after its waits, and not before | The appends that its bug leaves unanswered now outlast the load by 2.2 s, which the check of stalls reported first. | It makes the same checks. |
| Unit tests of agreement and strategy start with no wait for a majority's lists of members | They play a few peers by hand, and move the clock in leaps. | No assertion changed. The tests of whole replicas, the seeds and the player all wait. |

A second reader, who had not written them, read the diffs: **four accepted, and two that left a gap, now closed.**

1. Accepted. Two of the old tests demanded the bug. All four keep their assertions, and a refusal despite `--lost` is the stronger claim.
2. Accepted, and stricter.
3. Accepted, and stricter: the old rule excused a leaver that was merely late.
4. Accepted. The new forger is stronger, and what the wait does cure has passing tests of its own.
5. Not as strict when it was made. The test was expected to panic before its last line, so no promise was checked at all. Its bug has since been fixed, and it again checks them first.
6. No assertion changed, but none of the tests that do wait had a needed replica pause twice, which [hid a bug](bugs/stutter-never-in-touch.md). Two tests of the player now do.
## A copy is installed at once

These changed with [the fix of M3](bugs/m3-copying-voter.md).

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `a_copying_voter_that_a_bare_majority_needs_takes_batches_for_as_long_as_it_copies` | It calls the last step of a tick by hand, and a tick now has one more. | It calls that too. Its sizes and assertions are the same. |
| `a_long_round_is_followed_by_a_fresh_one` | It pinned that an exact round is not installed. Now `a_long_round_is_installed_at_once_and_the_next_catch_up_is_fresh`. | It has the same bound on freshness, after four catch-ups in place of as many rounds as one liked. |
| `long_rounds_end_once_they_stop_shrinking` | The same. Now `the_first_exact_round_is_installed_however_long_it_is`. | It still names the very position at which the catch-up ends. |
| `a_round_from_before_it_started_again_is_no_measure_for_the_next` | Rounds are no longer compared. | Removed, with the code that it tested. |
| The simulator's checks of votes and their batches | What is in the WAL alone would have looked lost. | It stays owed, and is checked when it is read back. Votes are now checked at every checkpoint, and not only at a start. |

A second reader, who had not written them, agrees with the first, third and fourth rows. The second was weaker: it compared only the last of its four states with the twin, and its source's horizon never moved, which hid [a bug](bugs/long-round-never-exact.md).
`a_round_that_outlasts_many_steps_of_its_sources_compaction_points_is_exact` now checks the first state, with horizons that move. The last row is stricter for votes in memory, and weaker for a shelf that is retired before it is read: nothing looks for its records in the WAL.
That has been tightened since. At each start, checkpoint and stop, the witness looks for every vote and batch on a shelf among the records that the WAL has synced and may not delete.
With the shelves left out of the WAL's trimming, it fails `spilled_ranges_keep_every_promise`.

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| [An operator vouches](bugs/twin-needed-an-operator.md) for a disk that a twin's snapshot has accused | It demanded progress where the guarantees ask for an operator. | It acts only where the run would have stuck: the voters that are not in doubt have been no majority for 10 s. In that case alone, a twin's disk need not stop by itself. The accused must keep its ID, which it did not have to before. |

## Excuses that were removed or narrowed

[The list](bugs/t1-t2-what-the-tests-excused.md) has each. All of the seeds' changes are stricter. These two need a second reader.

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| Seeds 6,500 to 6,999 have a short chaos, 3 to 7 replicas and round trips of 10 or 30 ms, and then shifts | No seed needed a lagger under load. | The test command ran none of them, and 6,500 of every ten thousand still have the old draw. |
| The search leaves out unanswered reads at the adversary's own sites | Reads were not checked for progress at all. | It excuses appends there in the same way, and every answered read is still checked. |
| The lab's stale read of a range asks again after `FuturePosition`, from its session's position | A replica that lags may rightly say so. The read then counted as unanswered, which is now a breach. | It was not checked at all. The second answer is checked like any other, and a second refusal is a breach. |

The second reader's verdicts on these, and on the rest of that change:

- **The long seeds: accepted.** No test names a seed of that range. They do not yet [notice most old bugs](bugs/t1-t2-what-the-tests-excused.md#what-the-long-seeds-notice).
- **The search: accepted.** It drops only reads that have no answer, which no older rule looked at.
- **The stale read: accepted.** The first refusal itself is not judged, as before. A read that was sent elsewhere first is now answered there more often, which tests sessions harder.
- **The seeds' excuses: each is narrower.** Every star or chain that was kept before is kept now. Only `Busy` begins a new attempt, and those calls were not checked for "too old". The checks of discards and of retention run wherever they did.
- **The roll call cannot fail by chance in the test command**, since it needs 40 s of load and the longest scenario has 14. So only the player runs it there.
- **The rule for reads gives a busy host the same 20 s as appends, with one new risk.** In `ci-followers` an append is forwarded, but a read waits for a follower's copy. Those copies had until 20 s after the load, and now have 20 s from each read, which is up to 12 s less.
  A copy there [once stood still for 15 s](bugs/follower-hops-between-sources.md). That is the promise, so the rule stays.

A second reader's verdicts:

- **The full disk: accepted.** The old rule demanded what the documents forbid. The replica is no longer excused an exit, and the failed sync still demands code 1. The episode no longer restarts that replica, which the world `refused-writes` does.
- **The forbidden call: the old rule was wrong, and the new one was too wide.** It also retried reads, which have no outcome to doubt, and the calls of outsiders, which a follower must never forward. Now only a certified service's appends
  are retried. A forbidden release would not show as invented, but as a lease that ran out early. One gap remains: a renewal writes no entry, so an unanswered one cannot be judged. Its retry must still be refused, and so must the same call at a replica.

## A delay that drifts

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| The three `…_keeps_up_while_the_delay_drifts` are no longer expected to fail, and their path became a parameter | They pass since [the fix](bugs/drifting-delay.md). | Accepted by a second reader: the seed, the order of its draws, the times and the bound are the same. |
## A removed member's padding

This changed with [its fix](bugs/removed-member-causes-padding.md), and has had a second reader.

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| The helper of `a_removed_member_that_keeps_reconnecting_costs_the_other_links_nothing` calls `set_members` | It called `forget_disconnected`, as the replica did, and that call is gone. | It makes the call that the replica now makes in the same place, with the same members. Its workload and bound are unchanged, and it fails if a removed member's first report starts a probe. |
- **That narrowing, read by someone who wrote neither version: accepted.** It retries a strict subset of what was retried before, and adds no code to those that count as refusals. Only `OUTCOME_UNKNOWN` is retried, and one that
  outlasts the patience is a breach, as is any attempt that succeeds. Every forbidden append but the renewal and the release has a write or an acquire that no recorded call made, so it would show as invented. After a forbidden release the owner's own
  gets `LEASE_GONE`, so the rule for expiry holds the lease to its hour. The gap is a little wider than a renewal: the forbidden acquire and condition name a key that exists, so they too would write nothing if an unanswered attempt
  were let through. That tells the caller nothing, and the retry must be refused. This verdict is from reading the audit, not from running it.

## A vouched volume that had only voted

`a_vouched_volume_from_staging_and_a_replica_that_was_away_do_not_replace_the_log` failed once in the test command. The log was kept, but the staging volume was repaired as an old disk, where the test expects exit code 65.
The test killed it just after another replica had acknowledged staging's entry, so it may not have written that decision, and then has no log of its own to be stopped for. It now reads the entry there and stops that replica cleanly. No assertion or limit changed.

A second reader accepted that, and found the assertions as strict. The cause is an inference from the logs: that replica's disk was not examined. Unit tests and the seeds cover a disk that has only voted, and no process test does.

## Reads no longer fill a WAL

| change | why | as strict? |
|---|---|---|
| `seven_equal_disks_go_on_after_all_stores_have_stalled`, `full_wals_are_applied_after_a_crash_of_all`, `a_needed_voter_whose_copy_stalls_leaves_room_for_that_copy` and `the_last_resort_leaves_stalled_stores_the_room_to_go_on` send expiries where they sent reads | [Barriers are now bounded](bugs/undecided-slots-fill-every-wal.md) until the store applies them, so beside a stalled store they fill nothing. The second test failed its own check that a WAL was full, and the others would have passed idly. | Expiries need no credit either, come at the same rate and are two bytes longer. No assertion or limit changed, and all four still fail if the WAL keeps no room for the store. |
| The intruders speak `live/9`, and the others `live/8` and `live/10` | The wire version rose. | Yes. |

A second reader accepts the four. With the old reads all still commit at the end, so no stall is hidden, and only the second fails, at its check that a WAL is full. The first and the fourth end the stall with no WAL out of room. The third still fills one, and needed no change.
With expiries, all four fail once the WAL keeps no room for the store, so they are as strict. The load is harsher than a server's, which passes a barrier before each round of expiries.
What a user meets is that reads beside a stalled store wait outside the lane, where they waited inside it. `reads_beside_stalled_stores_fill_no_wal_and_are_answered_afterwards` now covers that.

## Transfers, and a follower's wait for a move

| change | why |
|---|---|
| `a_move_is_taken_only_from_more_than_half_of_the_sources` lets 5 s pass between two claims | A count that only most sources have is now taken after that wait. Its assertions are the same, and a new test pins the wait. |
| The transfers' unit tests wrap hand-made requests and replies in the new envelope | No assertion changed. Their made-up pages of rows carry no digest. |

A second reader accepted both. The first still fails if, after the wait, half of the sources or any one is enough, or if all are needed: each of those changes was made and run.
In the second, every hand-made reply goes through one function that says `Same`, so none is refused for its envelope in place of the reason under test. Real sources' digests are checked by `rows_are_of_one_history_though_the_logs_have_the_same_entries`.

## Snapshots keep their stamps

[A copy without stamps is now in doubt](bugs/copy-without-stamps.md), so deleting them no longer stands for a volume's snapshot. Each stamp of the copy is now renamed for its new birth, which leaves what a snapshot has: true stamps, and the tracker's end.
The lab and the simulator snapshot their own disks, and are unchanged.

| change | why | as strict? |
|---|---|---|
| `an_old_disk_answers_no_read_before_it_has_caught_up` renames the stamps | Its disk would be in doubt by itself, and the peer's word would go untested. | No assertion changed. `a_copy_whose_stamps_are_named_for_their_new_births_passes_for_a_snapshot` checks that such a copy is not in doubt. |
| `Cluster::snapshot`, which two tests of followers use, does the same | The copy would wait for `vouch`. | No assertion changed. |
| `copyData` in `audit/promises` does the same in the worlds with volumes | They would test copied files, and hide the known window. | No check changed. |
| `another_version_is_refused_and_not_taken_for_damage` writes version 3 | Version 2 is now known. | Yes, it is still the next version. |

A second reader accepted the first, second and fourth, by reading. Their copies are of stopped replicas, so the tracker is there and not beyond the log's end, and no assertion changed.
The third was **weaker** in one case: `old-wal` copies the WAL once more, without `copyData`. That used to have no stamps and pass for a snapshot, and now had false ones and was in doubt by itself.
It now renames them too. Another reader accepted that, by reading: it changes no check, and a store has no stamps to rename.

## The links' repair of late packets

These changed in `b76afde` with no row here. A second reader, who had written neither, found no other change to an existing test in that commit.

| change | as strict? |
|---|---|
| The hostile reports gained `late_percent`, taken from their stamp | **Narrower.** No assertion changed, but four reports in five then told of late symbols, so hardly any case was of a link that never hears of one, as all had been. **Restored:** the cases are doubled, and half have no lateness. In the others it has a draw of its own. |
| The setup of `packets_that_are_overtaken_by_300_ms_cost_no_append` became a helper | Yes. Its rate, sites, reordering, length and bound are the same. |

Another reader accepted the restored generator, by reading. The two halves have equal weight, so as many cases as before `b76afde` have no lateness, and as many as after it have some. No assertion changed.

The harness's copy of a cluster now takes any number of replicas. For a cluster of one it does as before.

## Spikes of delay, and heavy loss

The first three came with `7f459f1`, and were read by someone who did not write them.

| change | verdict |
|---|---|
| `a_majority_commits_through_spikes_of_delay_on_wires_that_are_half_full` was renamed | Accepted: its body was the same. It has its old name again, since [the fix was undone](bugs/spikes-of-delay.md). |
| A new test of heavy loss failed, and was split. `a_replica_whose_links_were_lossy_under_jitter_soon_takes_appends_again` ignores stalls, and `a_majority_that_needs_a_replica_just_after_heavy_loss_does_not_stall` is expected to fail | Accepted as a record of an open bug, which the README lists. It is no fix. The first still bounds the stall, since it wants every append answered, and within 2 s from 3 s after the loss. The second ignored every other breach in its seeds, and now fails on any. The test from before the split was never committed, so it was not compared. |
| The flow tests' `Weather` gained `is_in_order` | Accepted. It is off in every older test, where the order, the times and the random draws are as before. |
| `commits_go_on_through_spikes_of_delay_on_wires_that_are_half_full` is now expected to fail | The fix that it tested was undone. Its patterns and its check are the same, and any breach but one of progress still fails it. |
| The new `a_link_that_has_had_spikes_goes_on_sending_while_its_reports_are_overdue` leaves its case with cuts to the checker | Its first draft wanted every append answered there too, and failed with 73, none of which the checker holds to be owed: one site has no link that works both ways. The case with a longer path is unchanged. |

A second reader accepted the last two, by reading. The test that is now expected to fail came with the fix that was undone, so nothing that passed at `9ee8435` is excused, and it has the same spikes. It is no fix, and it ends at the first pattern
that stalls, so later ones are not checked for other breaches. The case with cuts still fails on any breach that the checker finds.

## The count of shelves

| change | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `spilled_ranges_keep_every_promise` plays further seeds, ten at a time and 100 at most, until 100 shelves have been read back | The count only shows that the seeds reach the shelves, and for any ten it is luck. On the version that failed, half of 40 seeds read none and three read over 100 each. Their four tens read 40, 11, 526 and 22. | The first ten seeds, their plans and every check are the same, and as many reads must be checked. It would no longer notice that shelves are read a few times less often, which it could not tell from luck. |

A second reader accepted that, by reading. The same ten seeds come first, a breach in any seed that is played fails it, and no fewer reads are checked. It is **weaker** only as a gauge: shelves could be read ten times less often unnoticed.

## The operator, the witness and the long seeds

A second reader, who wrote none of these, read them. The verdicts rest on that and on sweeps, and not on putting bugs back.

- **The operator who vouches: accepted.** It acts only for a disk in lasting doubt that a twin's snapshot has accused. Any other doubt of a whole disk still fails the run at once. It needs the other voters to be too few even if all of them work, so it cannot hide
  a stall of a majority that is not in doubt. Its 10 s do not grow with the round trip, so on a slow network it may stop a twin's disk that would have stopped by itself, or would have regained a vote. Only that is no longer checked, and only in those runs.
- **The witness: accepted, and stricter.** What has left memory was taken on trust, and must now be in a synced record that the WAL may not delete. It is still checked when it is read back. A batch is let go only once it is retired.
- **The long seeds: accepted.** They wait for one more thing, and draw more shapes. Fewer of them are meshes, and none begins with its clock at zero, which all other seeds do.
- **The two tests that [the laggers' fix](bugs/chain-of-laggers.md) no longer expects to fail: unchanged.** Only the marks and one comment went. `Copying::beside` was split in two, and makes the same calls.

## The window's retreat

| change | why | what is no longer checked |
|---|---|---|
| `it_takes_back_its_retreat_once_lulls_show_that_the_path_has_grown_longer` is gone | It came with a rule that [was undone](bugs/longer-path-reopens-slowly.md), and tested only that. Nothing that passed at `9ee8435` is excused. | That a window uses 0.6 of a thin link, and 0.4 of a wide one, soon after its path has grown by 1 s. The test that wants 0.8 of the thin one is still expected to fail. |

## Anchors, the hash chain, the roll call and one supplier

A second reader, who wrote none of it, compared the tests and checkers of `499bc41` with those of `9af69cea`. **The verdicts are by reading only:** nothing was built or run, and no bug was put back.
The deleted unit tests of stamps, lineage, rolls, epochs, expiry and `vouch`'s counters were matched to their successors mostly by name. The fuzzers, the clients' own tests, and the changes to the tests of the WAL, of backups and of leases were not read.

### Weaker

| change | verdict |
|---|---|
| `power_loss` in the lab and the player, and the older power-loss worlds of `audit/promises`, keep the boot's ID | **Weaker, with no assertion changed.** A real power loss is a reboot, after which a majority now waits 7 s for an absent voter, where it waited 0.4 s. These scenarios pass their old bounds because they never meet that wait. The new kind `reboot` meets it, and the stall checker then counts the site as away for 7 s more, even if every voter is up. Their figures no longer describe a power loss. |
| `a_bare_position_is_refused_by_a_copy`, `a_follower_that_stands_before_the_parting_does_not_go_with_the_copy` | **The case was changed, and not cured.** Both now use a vouched copy, and the follower is also given sources of the original. The old cases still give the old answers, which `a_clone_cannot_tell_a_bare_position_from_one_of_its_own` and `…reaches_only_a_clone_takes_it_for_a_restart` now pin. They moved from the known issues to the limits of the fault model. |
| `a_copy_from_before_the_runs…`, `a_copy_that_only_settled_its_open_slots…`, `a_snapshot_that_meets_no_witness…`, `volumes_from_staging_make_no_majority…` | **Narrower.** Each disk now arrives marked as old, moved or vouched for. That is fair for a volume, which the anchor does mark. The unmarked disk that they used to play is now a cloned machine, and is a stated limit. |
| `an_earlier_restore_that_runs_on_never_reaches_the_fences_of_a_later_one` | **Another promise.** Fences are ordered, but the test now requires that two restores give out one token. The known issue left the README, while `docs/guarantees.md` still says "above every position and token … of earlier restores" and does not except one that runs on. |
| The three pinned seeds lost `should_panic` | **They no longer test their bugs.** `as_found` turns off the failed sync, but the plans have changed too: they draw another grace and moves, and 98008384 no longer has its grace set to zero. Only 97052938 has a traced cause, and further histories. History 212 of 97056643 failed at `60c0e52c`, and no test keeps it. |
| Twins that are cloned, in the seeds | **Eased in timing and in the check.** The grace was 0 to 400 ms, and is now 7 s or more. Their disks were `forgetful`, and so could never vote. They are now in `may_rename`, which also excuses a lost ID and a doubt, and is never cleared. Disks that a move leaves behind get the same excuse. An accused honest replica may now give up whole disks. |
| Rollbacks in the seeds | Stricter for volumes: they need no witness, and no packets are withheld. **Weaker for a rollback that the disk cannot show:** it is played only with the endless wait, and without wipes, damage or changes of members. Apart from twins, no seed now tests a witness under a finite grace, which is the default. While a backup or a twin exists the anchor is synced before each stop, so no power loss takes from it. |
| `a_replica_whose_known_peers_are_all_gone…`, `members_that_tell_of_their_own_removal…` | **Weaker in progress.** One new member was enough, and now it takes two. Removed members hand over only to a majority of those that stay. Both are the price of the roll call. |
| `a_long_old_log_that_was_trimmed…`; `a_read_from_the_oldest_position_passes_over_no_more_than_the_rest_of_a_batch` is gone | **Weaker.** The read had to begin at position 4. It is now refused with an error of its own, which names a later whole request. Nothing is wrong silently, but the deleted test passed, and nothing bounds how much lies before that request. |
| `a_disk_that_was_verified_before_a_witness_reached_it…`, `a_witness_to_an_old_disk_gets_a_whole_grace…`, `it_votes_once_all_have_confirmed…` | **Weaker by design.** "Does not vote" became "votes only in a quorum of all", and a proven disk has no grace. The chain's test of a deaf peer lost its assertion that nobody is verified early. |
| `nor_does_a_hello_that_a_second_such_folder_sent…`, `an_operators_word_lets_a_disk_start_with_any_peers_only_once` are gone | **No successor was found** for the chain with slow hellos, or one that is aimed at a spent word. Both guarded fixed bugs, whose entries still name them. |
| `a_follower_that_runs_on_through_a_move…` | **Eased.** One more replica is started before the follower must go along. The move is now a majority's, and a new test covers a minority's. |
| `no_disk_from_a_copy_that_only_settled…` plays up to 9,100 seeds, and not 100 | A breach in any seed still fails it. **Weaker as a gauge:** its case comes in about one seed of a thousand, and one occurrence ends the test. |
| The player's founders start proven | **Narrower.** No scenario meets the wait of a first start with a founder absent. The seeds and the process tests do. |
| The audit's rule for a failed condition excuses `wasHeldBack` and `wasReserved` | They apply only after a move, or to guarded locks. **The first has no time limit:** until some acquisition succeeds, it excuses every refusal that names no key. |
| `a_garbled_command_is_skipped_and_changes_nothing` is gone | **The rule was reversed.** Such a command now stops the machine, which trades progress for safety between releases. |

### Accepted

| change | why |
|---|---|
| `a_copys_store_from_before_the_epochs…` | It wants the store refused and left as it was, where it wanted it repaired. No key of the copy is shown either way. Its epochs now have a series for each cluster, and the guarantees state the case of a shared one. |
| The attacker's twin in `tests/trust` signs with the stolen key alone | That is the threat, and the three tests that lost `should_panic` keep their assertions. |
| Six tests of the player, and `a_source_that_is_behind_by_more_epochs…`, lost `should_panic` | Their loads, faults and bounds are the same. |
| `a_chain_answers_although_its_end_keeps_jumping…` checks appends until second 40, and not 12 | Stricter, and it is still expected to fail. Its passing sibling is unchanged. |
| The search for a long grace turns kills into reboots | Only a reboot has a grace now. Its check of the shipped settings is still within one boot, as in the first row above. |
| The tests of the rewind, and of asking every peer, are gone | So are those rules. The player's tests of cuts keep their bounds. |
| The full disk's test no longer ignores `SIGXFSZ`, and the lock's test no longer kills the command's child itself | Stricter. |
| Restores in older tests pass `--hold-leases 0s` | They test positions, and the hold-back has tests of its own. |
| The followers' check of epochs in the seeds | It accepts a merged name, but no longer a missing one. |
| The audit closes gaps before it applies its rules | A new rule wants exactly one gap for each move. |

### Restored since

| weakening above | now |
|---|---|
| `may_rename` was never cleared, and excused a doubt | It ends when the replica is whole again, and a whole disk in doubt always fails the run. A restored machine counts as lost until every peer has been in touch with it. |
| The anchor was synced before each stop, and no witness met a finite grace | [Both are played](rebooted-voters.md). |
| The chain with slow hellos, and the word that is spent | Both tests are back under their names, on today's rules. |
| The test that played up to 9,100 seeds | It plays 150. In 50, every link is cut before the copy, and the twin only restarts and settles one slot. The case must come ten times, and came 38 times. A twin that rebooted gave it in 7 seeds of 100, since its change of members was mostly decided at the same moment. |

Still as above: the lab's and the player's `power_loss` keeps the boot's ID, and the player's founders start proven. A replica that a clone has accused may give up its data, since it is in doubt like any old disk.

## The check of retention, and the attacker's twin

A second reader, who wrote neither, read both. The verdicts are by reading.

| change | verdict |
|---|---|
| The simulator's check of retention counts only whole requests | **Accepted.** The old check was wrong: a log begins with a whole request, so the end of one is of no use. The excuse only lowers the bound to what the smallest disk keeps, so nothing changes for seeds with ample or equal disks, or after a request of one entry. It is **weaker** in one case: a request whose start is in one store and whose end is only in another now excuses, though a backfill could join them. |
| The attacker's twin in `tests/trust` may hold several keys, and lets any signature pass | **Accepted, and stricter.** With one key it signs as before. Only the attacker's replicas stopped checking, which lets them build forgeries that their own checks would refuse. The victim's notary and every assertion are unchanged, and two tests in which the victim is deceived show that the forgeries reach it. |

## Reads that ask a majority

| change | what is no longer checked |
|---|---|
| The simulator accepts an empty command that no client submitted, and a ticket for one that no call holds | Replicas now add those for [overdue reads](quorum-reads.md). An empty command that was made up would pass, and changes nothing. A ticket that comes back twice still fails the run. |

## A reading of the changes since format 6

A second reader, who had written none of it, compared every test and checker that changed from `dedae7dd` to `4e32e323`.
**The verdicts are by reading only:** that reader ran nothing. No passing fault test had its bound, seed or load eased to make it pass again.
Most of what is weaker went with the window that copies of the state used to have.

### Weaker

| change | what is no longer checked |
|---|---|
| Copies moved from their own window to the links | **A regression, and the README lists it.** The old window filled a link under 5, 20 and 50 ms of noise. Its successor's test has the same bounds, and is expected to fail. It stopped at its first miss, so it guarded none of its six cases. The three that pass have since been split out. |
| The same move dropped the copies' half of five tests of the feeds' window, and two tests of their own now run on the feeds' window only | Nothing plays a copy under a drifting delay, beside another flow that queues now and then, or on a link that thins *before* its path grows. Nothing bounds the queue when three to eight copies share a thin link. They have since been ported, and [some fail](one-transport.md#what-it-made-worse). |
| A request on a very slow path | The first request had to succeed at a round trip of 6 s. Now one of three must, at 30 s. The old case has since been added back, and passes. |
| A restored machine counts as lost until the chaos ends, and no longer until it has caught up | It may learn of its age from any peer, however late, so the checker's reason is sound. But the seeds with images can no longer restore more than a minority of the machines, one after another. The new last phase adds one more round. |
| A store that is put back alone adds its disk to `may_rename` | That disk may give up its ID until it is whole again. It follows from the tag that ties a store to its WAL. |
| Seed 310000273 is no longer played | Its test was expected to fail. A constructed test has its name, and every seed still fails on a false alert. |
| Format 5's follower may join batches | By design, since that format may hide unmarked ones. The old assertion now runs with the operator's word that 0.1.0 founded the cluster. |
| The most urgent class's share of a full link | There are six classes, and each takes a sixteenth. The bound for repairs fell from 0.8 to 0.74. The lane's is unchanged. |
| The tenants' longest key is still 1 KiB | Keys may now have 4 KiB, so the seeds with small disks no longer draw the longest. **They could, for keys without a lease.** |
| Opening a store may read 1,512 bytes more | It reads the filter of a thousand keys. |

### As strict, or stricter

| change | verdict |
|---|---|
| `check_writes` expects a holder's put to be tied even after the batch has deleted the lock's key | **Stricter.** The checker was wrong, and took its expectation from the entry that it checked. It now takes it from earlier entries. A new test shows that such a key is deleted. |
| The seeds of a twin that only settles its open slots | **Stricter.** The same 100 seeds run, and the case must come ten times, where once in 9,100 seeds would do. The 50 that construct it have three replicas and no other fault. |
| `may_rename` no longer excuses a whole disk's doubt, and the anchor is not synced before each stop | **Stricter.** A rollback that the anchor cannot notice is played only with the endless wait or a witness. Those never came before. |
| Late statuses of stopped processes last 30 s, and not 5 | **Stricter.** |
| `a_replica_that_hears_only_one_that_copies…` counts from 60 ms after the restart | **Accepted.** The simulated process takes 50 ms to start, and that writer never calls again, so no replica could have passed. The test was expected to fail and now passes, with the same bound. |
| The forgeries test pauses the real member while its key is borrowed | **As strict.** That half is only the control. The attack with the removed key, and both assertions, are unchanged. |
| Agreement's chains and stars deliver control messages as a mesh, and five tests of relayed questions are gone | **As strict overall.** Agreement no longer relays. The player's chains keep their bounds, the seeds keep their shapes, and real processes now commit as a chain and as a star. No test plays those two exact split rounds through tunnels. |
| The tests that lost `should_panic` | **Stricter.** Each keeps its load, faults and bound. The full link must now pass with one writer, and still fails with 100. |
| The feeds' window is tested under noise up to 5 ms | **Stricter for feeds.** The cases of 20 and 50 ms ran only on the copies' window: see the first row above. |
| The other tests of bulk requests | **As strict,** now with bounds on time, but on a model of the wire. Only the process tests copy over sockets. The test of a request in too many pieces went with the peers' streams. |
| The plateau's unit test is gone | So is its code. The policer had none, and the link's two tests of policers are unchanged. |
| Admission lets in 3 and 5 dear appends, and not 9 and 17. An uplink stays crowded for a second. | They follow deliberate changes, and still assert exact counts on both sides. |
| `cut_off_it_serves…` skips the certificates' metrics | **As strict.** Those are new, and the test of revocation checks each one. |
| The test of quick heartbeats makes its replica the first proposer | **As strict.** A new test pins the others' slower beat. |
| The WAL's tests | **Stricter.** The old cases are unchanged, and run again with spares. |
| Reads as barriers | **Stricter.** The seeds still submit barriers and now also reads. The test of a caller without rights still counts something, since a read is booked as a wait. |
| A listing whose position expires during a page | **As strict.** That page must be whole, and the next must be refused. |
| The hashes of results | **As strict.** Version 5 keeps its numbers, and version 6 has its own. |
| The tests of the catch-up's tail, the horizon and trimming; the audit's longest key; format numbers | They follow deliberate changes, and pin both sides as before. |

## Keys of 4 KiB on the simulator's small disks

The tenants' keys used to stop at 1 KiB. With 4 KiB on every disk, two seeds failed. **Nobody but the author has checked these two changes yet.**

- Seed 8028, "a log is trimmed too soon". The model of a frame's size lacked the two bytes that hold a long key's length. It now has them.
- Seed 8062, "stuck before every key is deleted". Disks of 512 KiB refused the delete of one such key for good. Their unit of room is 16 KiB, where the smallest disk that the manual allows has 8 MB.
  So keys of 4 KiB are now drawn only where every disk has 2 MiB, which is the ratio that 1 KiB had before. Smaller disks keep their earlier lengths.
  Before that change, seeds 18047, 18102 and 18150 of 200 stalled at the same line, the first on a disk of 2 MiB. With keys of 1 KiB, at `7e217ada`, 18093 did. Those are not traced.

**The narrowing is undone.** Every disk gets keys of 4 KiB again, and [the stalls are fixed](bugs/long-keys-on-small-disks.md).

## Strictness that was lost while races were cured

A second reader found these checks weaker than at `7e217ada`. No product logic and no seed's history changed with their repair.

| Check | What could pass | Now |
|---|---|---|
| A replica that computes another result | `TableFull` from a sound replica, which can pass on the faulty one's outcome | The faulty one is paused until the sound one has answered `Ok(2)`. The README names the limit. |
| A restart beside three thin replicas | A broken promise in any seed after the first slow one | Thirteen seeds are played before the time is judged. |
| A simulated follower's copy | A follower that claims fewer prefixes than it was given | It must cover its first prefixes, and all of them unless it says that it lacks some. |
| `/readyz` without a majority | Any interim reason | Four are listed. |
| Commands that a copy must refuse | A command that was merely slow | It must give a replica's refusal. Otherwise it runs again with more time, and must fail again. A limit of 2 s on the successes would depend on the machine. |
| A restart waits for nobody | Only two replicas were killed together | The third returns first, and all three are killed. |

## Two tests of scale, made strict again

| Check | What could pass | Now |
|---|---|---|
| `scale/leases` | An early end, if the read that showed it was slow. Only the first lease was checked. | Each lease's end is compared with its own last renewal, by the time in the delete's entry, to within 25 ms. |
| `scale/keys` | A store that could keep only four listings | Sixteen at each node, after [the store was mended](full-size.md#listings). |

`a_snapshot_is_sorted_in_pieces_into_files_of_bounded_size` now sets 780 bytes where it set 1,660. Each is the memory of ten keys, and its assertions are unchanged.

## A stalled WAL counted as a sound disk

Seed 7588 passed the bound on work. A world with a copy first waits until the original's disks are sound, and then replaces a minority of them. But that wait overlooked a stalled WAL.
Here one of four voters was stalled until second 1,641, so replacing a second left no majority for 1,000 s, and looking at the open slots used up the bound at second 1,569.

| option | verdict |
|---|---|
| Raise the bound, or count no work without a majority | It would hide real storms. |
| End the stall when the faults end | It shortens a fault. |
| **Wait until the stall has ended, as for every other fault of a disk** | Chosen. The seeds, the faults and the bound are unchanged. A copy's disk no longer arrives while a voter that stayed has a stalled WAL. |

## The first fixes for release 0.3.0

A second reader (a model) read what changed in the existing tests between `e449c11d` and `a2f61a3e`. It had written none of it, and ran nothing.
It found no fixed seed replaced and no limit on time raised. The remedies are proposals: none had been made at `a2f61a3e`.

### Weaker or doubtful

| change | verdict | what would restore it |
|---|---|---|
| The simulated operator frees a disk on which one delete in each lane does not fit (`5dd7c62f`, after seed 8045 failed) | **Weaker.** The manual's limit is older than the change, but it is about *a majority* of the disks, and one delete or what is already admitted. The rule frees any one disk, and charges for every member's lane, used or not. | Apply it only if the disks that are left make no majority, and charge one delete or what was really admitted. If 8045 then stalls, it is a bug. |
| The simulator's model overlooks a lone filler | **Weaker.** It does so after any command, at any cluster version, however few clients there are. | Overlook it only after a request, from version 3 on, when the model's own count has half of the table's clients born at the last position. |
| `check_store` compares a blank store with a blank machine | **Slightly weaker.** Any other checkpoint at slot 0 counts as blank, so a founder's store could lose both its checkpoint and its version. | Call it blank only if its checkpoint is one of `Checkpoint::unknown`. |
| The machine's tests run at the newest cluster version | **Weaker.** Version 2's rules still run in every cluster that is not raised, and now have only the golden replay and a few cases. The random tests and the codec's round trip lost them. | Run the suite at both versions. |
| The golden replay keeps its machine at version 2 | **As strict for version 2, but it pins too little of 3.** Outcomes are weighed by the machine's version, so the recorded results of 3 use the old weights. | Start the machine at the page's version, and record version 3 again. |
| The tests of upgrades go from 3 to 4 | **As strict, but** none of them now starts at 2, which is where users start. | Roll and raise a cluster from 2 to 3 as well. |
| `no_clock_takes_anything_off_a_long_lease` replaces the test of the calendar | **Stricter against an early end, weaker against a late one.** The old test had slow ticks, and wanted nothing left of five days. The new one has exact ticks, at version 2. The stopwatch is tried for ten minutes at most. | At version 3, with readings and a tick every 1.3 s, demand at least three days left after one, and none after five, at each speed of the clock. |
| A replica that cannot mark its last votes | **Weaker.** The hanging up is rightly gone. But its silence was seen by a peer, and now rests on its own status. | While the disk refuses, pause the third replica, and demand that an append is not acknowledged. |
| The WAL on a disk that refuses to overwrite | **The old assertion was wrong** (108), but its check of `end` has no successor there. | Demand an end of `end + 1` or `end + 2`. |
| The last member's damaged store on a full disk first loses its note `alone` | **Weaker.** The workload changed, so the folder that this release writes is not tried on a full disk. | Run both ways. With the note, demand the refusal and an unchanged store. |
| A client follows its files to a new authority only after the replica has dropped it | **Weaker in timing.** Both ends no longer change at once. | Keep the old order as a second case, without the wait for the log's line. |
| A follower fetches old entries, so a subscriber no longer gets `Trimmed` from it | **Right, but it covers less.** The last step used to make each library take a subscription from a source that says `Trimmed` to another. The follower now answers it. | Do that step with a first source that has trimmed and cannot fetch. |
| An anchor's first note finds no room | **Slightly weaker.** The host whose anchor goes with its container, and the power loss, were dropped. | Add both to `a_first_start_on_a_full_disk_votes_once_a_rollback_or_a_move_would_show`. |
| `no_identity_can_push_the_watermark_past_the_log` asks the machine for its position | **Weaker.** Any number of fillers passes. | Assert the exact position, and keep the old lines at version 2. |
| `Guard` in version 2's golden rows | **Doubtful.** No old bytes changed, and the server asks for guards only from version 3 on. But a released page now lists a row that its release cannot read. | Leave it out of the samples below version 3, as the commands do, and put the file back. |

### As strict, or stricter

| change | verdict |
|---|---|
| The seeds roll a volume back after any power loss; the anchor's crashes | **Stricter.** No rollback is dropped or excused, an outdated folder must be old, and a count of 20 replaces the one that went. |
| The model's jump of revisions, and measured times | They follow deliberate changes. The jump copies the product's formula, so it is no second opinion. |
| A simulated follower is excused by `wants_snapshot` | **As strict,** for as long as the simulator runs no audit. |
| A follower knows of a compaction at once (`8802a165`); the faulty replica is no longer paused; a lost manifest; a new disk's vote | **Stricter.** |
| The other tests of expiry | **As strict or stricter.** The steps are finer, an outage has both bounds, and restarts run at both versions. |
| Trust turns away version 4; formats 8 and 9 are unknown; the table of lanes | **As strict.** Each is still tried just beyond its bound. |
| A second word of the operator | **As strict** for a disk that nobody vouched for. The old case is now meant to meet, and its own test checks the log. |
| Thieves' hellos claim to be proven; a caller's intermediate expires | **As strict or stricter.** The same refusal is demanded, and now a warning too. |
| A full follower beside a copy | **As strict.** No acknowledged append may be only at the copy, and it must now also leave the copy and succeed. |
| A follower of a copy feeds nobody; leases and streams through a follower with fewer rights | **Stricter.** A refusal is demanded where a filtered answer was the bug (213). |
| The audit's test waits for a folder's lock | **As strict.** The test is new, and the wait precedes the start. |
| Streams, purges, forwarding, quotas and held-back leases in the machine | They follow deliberate changes, with exact outcomes. What was taken out has successors in `streams.rs` and `histories.rs`. |
| The store's random history begins at time 1; `delete_all` takes `Keys::all` | **As strict.** Zero means no time, and the empty prefix's refusal has its own test. |

The rest are new fields, signatures and names.

### The guarantees, against the promises at `e449c11d`

| text | verdict | remedy |
|---|---|---|
| Keep-alives and transactions count as several outcomes | **Weakens C15.** What is left of 708 has become a rule. | List it as open, with a test that is expected to fail. |
| The restored voters of an earlier, smaller cluster | **Weakens C24,** and contradicts "no minority" just above it. That it cannot be prevented is argued. That neither side stops afterwards is a choice, against C5. | Keep that half open, and say that C24 is narrowed. |
| Followers have limits of their own | **It ends a contradiction on the weaker side** (F1, F13). | List them as open, or show that each has no cure. |
| A volume with its own anchor, rolled back into a new container | **Narrower than the two limits that it replaces,** but a rest of 106 (B14, C20). A new container needs no reboot, so the host could know. | List that case as open. |
| A lagging replica takes one peer's word after 1.5 s | **Stronger than before, but a rest of 219 is called a limit.** A timer decides an answer (B3, C19). | List it as open, or answer `OUTCOME_UNKNOWN`. |
| The open bug of etcd's leases is gone, and `--hold-leases 24h` covers "up to a day" | **Rests of 218 are no longer listed as bugs** (K13). Longer granted leases wait only as long as the others, and at version 2 writes that name an old lease pass. | Say that it takes version 3, and list both as open. |
| When a removed member believes the news | **Doubtful.** It narrows what "knows" means in C31, to keep C32. Only stale reads are at stake. | Record it as that fix's cost. |
| The jump of positions, the filler, the synced anchor, what a new disk fetches | Not weaker. C6 had the jump, and the last two are stronger. But a replica that lost only its store still votes during its backfill (116), and the warning of that loss is gone. | List that rest as open. |

### What was restored afterwards

Each changed test was seen to pass. None was tried against a product that was broken on purpose. The simulator's three changes were
tried on 14 single seeds, and not on its sweeps. This work took up none of the rows about the guarantees.

| row | state |
|---|---|
| The simulated operator | **Restored.** It charges one delete, and helps only if the disks with room for that make no majority. Its older reasons to help are unchanged. Seed 8045 passes without help, but a script shows the stall: [605](bugs/605-a-delete-that-fits-waits.md). |
| A lone filler | **In part.** It is excused only after a request, from version 3 on. The model does not count the clients. |
| A blank store | **Restored.** |
| The machine's tests at version 2 | **In part.** The random tests and the codec's round trip draw either version, with twice the cases. The others are unchanged. |
| The golden replay | **Restored.** Version 3's results were recorded again, and version 2's files are unchanged. |
| Upgrades from 2 | **Not restored.** |
| A long lease | **Restored** at version 3, at three speeds of the clock. Of five days, at least four are left after one, and none one tick after five. |
| A replica that cannot mark its last votes | **Restored.** With the third paused, an append is not acknowledged in 3 s. |
| The WAL's `end` | **Restored.** |
| The last member's note `alone` | **Restored.** It runs both ways. |
| Both ends change their authority at once | **Restored,** as `a_running_client_and_its_replica_change_authority_at_once`. |
| A subscription after `Trimmed` | **Restored,** as `a_subscription_leaves_a_source_that_has_trimmed_its_start`. Its first source is a replica, so a follower's `Trimmed` is not tried. A first draft failed in all three languages: a new client returns `Trimmed` for a read before it has reached the distant replica. The test now waits for that, as the old one did by an earlier read. |
| An anchor's first note | **Not restored.** |
| The watermark's position | **Restored.** It is exactly 0 at version 2, and 1 at version 3. |
| `Guard` in version 2's golden rows | **Not restored.** |

## The later fixes for release 0.3.0

A second reader (a model) read the changes to existing tests and to the manual from `f339e5a5` to `d29f7801`, and the tests that had changed earlier for bugs 126,
208, 245, 250, 510 and 724. It had written none of them. A verdict is from reading unless it names a run. No draw of faults changed.

### Eased

The remedies, but for the last two rows, make up the commit "Restore the strictness of tests that fixes had eased". Each of its tests ran
as expected at least three times, on `a6154ec5`. None was tried against a product that was broken on purpose.

| change | what was lost | remedy |
|---|---|---|
| Two refusals of a rollback were cut, since they raced a checkpoint (208) | Nothing tested a lease of 0.1.0 that still holds, or a key that 0.1.0 deleted. | A new archive from that release's binary has its entries only in the WALs, so no checkpoint gives their positions up. `a_rollback_refuses_an_old_key_that_has_a_lease_or_may_have_had_one` demands both, before and after a restart. |
| `a_move_deletes_no_key_whose_holder_keeps_asking_for_a_renewal` accepts a loss | The plain move, which is the case of 130. Only version 3 had changed its answer. | It plays both moves at both versions. Only a plain one at version 3 may confirm. |
| `every_position_of_a_batch_stands_for_the_whole_batch` gives `is_next_page` (245) | The query without it. Since 260 its value has a test again, but its position had none. | That query is back. |
| The expected failure of 245 passes for new batches (260) | What is left for batches of version 2 had no test. | `the_position_of_a_batch_of_version_2_stands_for_it_without_its_first_entry` is expected to fail. |
| The new expected failure of the sum of memory (604) | It left out the 108 MiB of batches that its neighbour counts, and so would pass too soon. | Both use one sum. It comes to 1,184 MiB, and not 1,076. |
| The test of a copying voter's WAL gives agreement its slack (603) | Its bound is the same, but nothing showed that a replica gives that figure. | A test of the replica pins it. |
| Version 2's golden rows gained `SkippedTime`, after `Guard` | A released file listed rows that its release cannot read. | The file is that of `e449c11d` again. |
| The golden reports of space gained fields in their labels | No byte changed, but the new bytes of a claim were pinned nowhere. | Version 3 records them. Those of a short history are still not recorded. |
| The simulated operator allows for the log's first segment (507) | The old rule was wrong, since the log is trimmed by whole segments. But the new one excuses a segment of any size, and so a store that fails to seal one. | **Not restored.** With the excess also held to two units and the largest request, history 1030 of `three_small_full_disks_recover_in_every_history` was "stuck before writes resume", twice. It was not traced, nor run without that change. |
| `a_replica_that_is_cut_off_again_during_its_copy_ends_it_under_load` became an expected failure (805) | A fault test that had passed may now take a second longer. Its seed and limit are kept, and it is listed. | **Not restored.** The change that slowed it is not found. |

### Rightly changed

| change | why |
|---|---|
| Two tests take the inodes while their replicas are down | A running replica now has spares. One old test was run again: the disk turned low, and no copy failed in two minutes. A running replica is still refused in the test without a free byte. No test uses up the spares. |
| The lab's `stored.rs`, its test, and the simulator's sizes count an entry's place | The store writes those bytes from version 3 on. The lab's test is still exact to a byte. Its checker does not look at the version, so for batches of version 2 it allows two bytes too many for each entry, or three in a long one. |
| A long lease from before the raise has stamps of time (723) | A real log has them. The test now has both bounds, before the raise too. |
| A renamed folder keeps its anchor (508) | It has real folders, and three cases that must be refused. An anchor on the same device is now one of those (137), so that rest of 508 is listed with no expected failure. |
| The simulator expects places by a command's own rules | A command keeps those across a raise. The comparison is still exact. |
| A quiet consumer waits for its save (711) | No time is promised, and the last assertions are the same. |
| Range deletes use `Keys::all`, and Rust's adapter allows empty bounds | The library now refuses them, which has its own test. |
| A simulated store that is discarded keeps its files open, and joining a move ends a process | The server does both. The checks of a discard are unchanged. |
| No lease is confirmed after a loss (262), and fewer replicas join a move (136) | The old tests demanded those bugs. Their cases now demand the refusal. |
| The upgrade from the last release is left out of a shallow clone | The test is new, and the run says so. Such a clone does not test that upgrade. |
| Tests that delete an anchor reboot too (126) | The echo would otherwise show what a new machine, or a release without anchors, does not have. The anchor's own test gained a case. |
| A guessed entry in the last backup may lie after a jump (250) | The old test demanded the bug. An entry that was applied must still keep its position. |
| Answered commands no longer fill the lane (510) | The old test demanded the bug. The bound on places is kept. |

### As strict, or stricter

- The sum of the buffers that only faults fill has the same terms and limit. It passes because the product's bound fell.
- The other expected failures that became plain tests keep their assertions. The sweep of full disks plays the same 1,000 histories.
- Three tests in `etcd/refused.rs` had been turned from "is taken" to "is refused". They demand "is taken" again.
- A batch in a trimmed stream is also read at its own position, and at a replica that has rejoined. A replacement no longer waits until the member is missed (724).
- The rest are more rows or assertions, new fields and signatures, and helpers that moved.

### Tests of `e449c11d` whose names are gone

| test | successor |
|---|---|
| `the_places_of_answered_commands_count_…` | `answered_commands_never_fill_the_lane_…` |
| `a_caller_whose_intermediate_has_expired_is_told_so` | `a_callers_intermediate_is_reported_before_it_expires_…` |
| `a_replica_that_cannot_mark_its_last_votes_shuns_…` | `a_replica_that_cannot_mark_its_last_votes_serves_…` |
| `a_full_follower_acknowledges_nothing_while_…` | `a_full_follower_acknowledges_nothing_at_a_source_…` |
| `many_callers_keep_alives_share_commands_…` | `many_leases_are_each_kept_alive_…` and `keep_alives_without_ids_share_commands_…` |
| `no_series_of_crashes_…_or_proves_one_…` | `no_series_of_crashes_…_or_passes_one_…` |
| `a_full_disk_stops_nobody` | `a_full_disk_holds_up_no_folder_that_has_run_before_…`. A first start now waits, on purpose. |
| `an_anchor_that_a_full_disk_has_refused_…` and `a_folder_that_refuses_even_an_empty_file_…` | `a_first_start_on_a_full_disk_votes_once_…` |
| `a_folder_that_had_no_room_for_its_first_note_…` | `a_folder_whose_first_note_did_not_fit_…`. It still lacks the container and the power loss, as the last reading found. |
| `a_replica_that_starts_times_a_long_lease_…` | `no_clock_takes_anything_off_a_long_lease` and `a_replica_that_starts_finds_a_long_lease_over_on_time_…` |
| `an_outage_does_not_expire_a_lease` | `an_outage_takes_no_more_than_its_share_of_a_lease` |
| `a_table_of_clients_that_cannot_be_forgotten_…` | The same, after `at_version_2_` |
| `a_new_history_holds_back_the_leases_of_etcds_locks`, an expected failure | `a_new_lease_of_any_kind_waits_for_its_own_time_to_live` |

### The manual

No change weakens `guarantees.md`. Other pages did, or worded an open bug as a limit.

| text | what was done |
|---|---|
| A new connection's handshake counted as part of a lock's silence, which weakens K12 | The sentence is gone, and that rest of 702 is listed. |
| The limits of a transaction became differences from etcd, which weakens E1 | The rows stay, and that rest of 705 is listed. |
| Memory "stays level", by one run without faults (604) | The page says so, and the growth under faults is listed again. |
| A large disk that is replaced by a small one was only a limit (602) | It is listed. |
| What is left of 130, 245, 502, 514 and 712 read as design | Each passage calls it a known issue. |
| A volume that is rolled back into a new container (106) left the known issues | Unchanged. It is under the limit of the fault model, with an argument that it has no cure. The reader did not check that argument. |
