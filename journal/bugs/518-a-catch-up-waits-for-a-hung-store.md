# 518: A catch-up can wait for a peer whose store hangs

**Fixed.** **Found by** our own sweep of the simulator, at `4945d15d`. It had three causes, and the last was [a source that gives up the head](#a-source-that-gives-up-the-head).

**How it shows.** Four of some 4,400 fresh seeds were "stuck before the laggers are current under load". All are among the 500 that play shifts of lagging replicas.

| seed | after the wait of [320](320-a-lagging-replica-fed-a-revoked-peer.md) was narrowed | with that wait switched off |
|---|---|---|
| 906357706740, 906357706944 | pass | pass |
| 906357706629 | no result in 40 s | passes |
| 906357706515 | no result in 40 s | no result in 60 s |
| 906357706536 | not run | fails |

A change gives a seed another history, so a pass clears nothing. But the wait cannot be the only cause.

**What we traced,** in 906357706515 alone. Of three replicas, the first copies the state, the second is sound, and the third has a store that hangs while its heartbeats go on.
The sound one answers a few requests. From then on the catch-up asks only the hung one, again and again. The log goes on committing, but the first replica never becomes current, and its own appends dry up.
Our first guess, that only the hung one had the tail, was wrong.

**Cause.** It came with the fix of [103](103-lost-history-spread.md). The sound source's history began later than the round's rows said, as it does after a compaction during the round.
So that source was shunned, and the others were asked until each had failed 48 times. But a request to a hung store fails only by a timeout, which doubles each time. Seed 906357706629 waited in the same place.

| option | verdict |
|---|---|
| Give a peer up at its first timeout | The store cannot tell a timeout from one lost request, so a sound keeper's history would be dropped. Rejected on paper. |
| Bound the timeout | A slow enough network would then stop every transfer. Rejected on paper. |
| The source says whether its floor is a compaction's | It changes a message, and leaves the wait beside a source that really is short. Not built. |
| **Probe the shunned peers, and use their answers as a clock** | Chosen. Pages of rows already find a slow source that way. |

**Fix.** `transfer/silence.rs`. A peer that owes entries and sends none for 128 probes, which is at least 13 s, counts like a dead one until it answers again. The round then asks the other peers, then their logs, and only then takes the longest history on offer.

**Cost.** Ten empty requests a second to each shunned peer. A keeper that needs over 13 s for one reply is now passed over, as a dead one was. If no other peer's log has the gap, the replica then lacks that history until it has regained it. The tail and the retained log are fetched as before.

**Tests.** `a_hung_peer_keeps_no_catch_up_from_a_log_or_from_the_longest_history_on_offer` and `a_slow_keeper_is_found_behind_hung_peers_and_waited_for` failed without the fix. Seed 906357706515 was stuck at `6c852e8b`, and passes with it. 906357706536 passes either way.

**What is left.** Of the 150 seeds from 906357706500, only 906357706629 fails. It gets past the hung store, and is then stuck while all are healed. It has 30% loss, replies of 512 bytes, 1 KiB of log, and a floor that rises every few seconds.
Each round that such a rise overtakes waits about 3 s for a lagging peer's 48 refusals, and its head is then too old. Rounds without that wait are often too slow as well, as in [603](603-catch-up-passes-the-disk-bound.md). It has no test, since it takes over a minute.

**What failed.** We let a peer that had failed 48 times fail only 8 times in later rounds. One other history of that world then passed, but the seed itself still failed, so we left that rule out.

## A source says how far the cluster has compacted

Commit `da6e56cd` adds a second block to a reply that lacks history, which release 0.3.0 does not read. It names the floor of the source's own machine, and the round then looks for nothing older.
In its test, a round that a compaction overtook beside a hung peer took 175 responses without it, and with it no more than the 77 of an undisturbed round. The store's tests and 800 seeds passed.

**It did not cure seed 906357706629.** That seed has a history of 2 KiB, and passed only once [603](603-catch-up-passes-the-disk-bound.md) was fixed too. A pass clears nothing, but the short history is the likelier cause of its stall.

It changes the size of replies, and so most histories. So it waited for a run of the whole simulator, whose 264 tests then passed.

## A source that gives up the head

With the fixes of 1090 and 1091, we played nine other histories of each of two plans: `--plan 906357706629 --from 0 --seeds 9`, and the same for 41000000006511, the seed of [1090](1090-a-catch-up-probes-only-unreachable-peers.md).
**Seventeen pass. History 7 of the first plan is "stuck before everyone is current under load".** The log commits throughout, and three of five replicas are current.

We printed the two laggers' rounds from second 99 to 140. **No peer was shunned or waited for,** so the cause above is gone. Of 23 rounds, 17 ended and none was exact.

1. The sources remember 8 deleted rows, so every round fetched all rows again. With replies of 512 bytes and 30% loss, that took 1 to 4 s.
2. A source keeps the rows of a pass for 60 checkpoints after each request, but the keys as of their head for only 2, which is 30 ms. One lost page is longer.
3. So the head was always compacted before its entries were asked for, by 9 to 98 positions.

As a diagnosis, we kept a catch-up's head for 60 checkpoints too, from second 105 of that history. The laggers then caught up in seconds 114 and 137, and the seed passed.

**We did not keep that rule.** A shipped source keeps the head for 30 s, and remembers 100,000 rows. The rule would help only a path that stalls for 30 to 60 s between two pages in every round, and a dead receiver would pin old values for twice as long.
It would also take most inexact rounds out of the seeds, which shorten that limit to get them. So the history still fails. It takes a minute, so the store shows the cause alone:
`a_catch_up_ends_although_each_round_is_interrupted_for_long` is expected to fail.

## The cure, in 0.5.0

A source cannot tell a dead receiver from an interrupted one, until that returns. So it remembers for how long the last few heads that it gave up have been silent. If one is asked for again, heads
are kept through twice that silence, until no catch-up has one. A dead receiver pins old values for no longer than before, and an interruption of any length costs one round.

**That alone failed.** The source also called a round inexact once its *log* no longer went on from the head, on the guess that another catch-up must then follow. But the receiver keeps those slots itself.
At the highest rate the log lasts 5 s, so no longer round ever counted. A round is now exact while its source can read the keys as of its head.

**Cost.** A receiver that lacks the later slots installs a state that it cannot go on from, and then begins the next catch-up. That is one more writing of the rows.

**Tests.** `a_catch_up_ends_although_each_round_is_interrupted_for_long` passes as it stood. `a_round_is_installed_although_its_source_has_trimmed_the_log_after_its_head` and
`a_head_is_kept_for_longer_only_while_a_catch_up_that_was_interrupted_goes_on` are new.
