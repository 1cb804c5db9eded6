# 518: A catch-up can wait for a peer whose store hangs

**Found by** our own sweep of the simulator, at `4945d15d`. It is partly fixed.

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
