# 1091: After a purge, a voter drops batches that it needs, and is slow to ask for them again

**Found by** seed 730418616698 of release 0.3.0, which we replayed at `f901489a`. No rule of safety was broken. Release 0.4.0 has the cure.

**How it shows.** Four of seven replicas are linked as a chain, and all four are current. They commit nothing from second 34.6 until the simulator gives up, in second 103.
So this was a stall of the whole log. We had put it down to a lagger's short history, which was wrong.

**Trace,** from the messages of replica 2, at one end of the chain. Replica 1 has restarted, and left a large command in batches 702 to 736 of its old lane. The other three hold them and propose them, and 2 cannot vote without them.

| second | what 2 does |
|--:|---|
| 28.5 | It asks for its gaps from 727 on, so it has all before that. |
| 32.2 | Batch 727 arrives at last. It now asks again for later ones that it had had, but never for 702 to 726. |
| 35.2 | Agreement's backstop demands everything from 702. Of the 35 batches, 25 arrive. |
| 41.6, 44.1 | It demands everything again, and then the gaps. It now lacks only 702. |
| 46.1, 52.9, 60.2, 63.3, 69.7 | Each time it demands everything again. |

**Cause.** Two rules work against each other. We first inferred the drops from these demands. Printed, replica 2's are in seconds 30.8, 34.8, 38.8, 44.8, 48.8, 56.9 and 62.9, where we stopped.

- Once the log has had a purge, a replica clears its WAL every 2 s ([311](311-purged-secrets-stayed-in-the-wals.md)). It then drops the batches of an unfinished command, if their owner is gone and their lane has not grown for 2 s (`drop_unheld`). It does so even if its peers hold the whole command.
- The strategy's fetcher remembers up to where it has had a lane (`filled` in `lanes/fetch.rs`), and a drop does not lower that mark. So only the backstop asks for those batches, every 2 to 7 s here.

One lost batch leaves the command unfinished, and the others are mostly dropped before the next demand. This seed loses a fifth of the messages after the links' repairs, so all 35 seldom arrive in time.

**Who meets it.** It takes a purge, a replica that dies while its batches are under way, a gap in them that lasts 2 s, and a majority that needs the voter with that gap.
Without any loss, the backstop's first demand ends the stall, which took 2.4 s in the test below.

## Fix

We put each of two cures into release 0.3.0, and switched it on part-way through the failed history.

| cure | on from second | the seed |
|---|--:|---|
| None | | Stalls from 34.6 on |
| The fetcher lowers its mark | 28, or 34 | Passes. Its last slot is applied at 40.3, or 41.3. |
| Batches that a peer says it holds are kept | 28 | Passes. Its last slot is applied at 38.9. |

**Both are in,** since neither is enough. A voter that hears no peer for 2 s still drops the batches, so it must ask again. And on a path whose gaps take over 2 s to fill, asking again would race the next drop.
Keeping them leaves no secret for longer than [311](311-purged-secrets-stayed-in-the-wals.md) allows: the peer that holds them whole keeps them too, and proposes them.

The trial lowered the mark to the lane's first missing batch. That leaves a race, since a status that shows those batches as applied raises that index again before the fetcher has looked.
So the lanes count what they give up, and the fetcher looks afresh when that count moves. Without any mark, a lagger would walk thousands of batches in each tick, so we rejected that on paper.

## Where else a mark outlived its data

We read every place that takes a batch out of a lane, and every mark of the fetcher, the relays, the suppliers and the catch-up.

| place | finding |
|---|---|
| A full WAL drops a batch behind a gap, or in an unfinished command (`oldest_record`) | The same stall, without a purge. It is counted now. |
| A new disk ID discards all unapplied batches (`keep_only`) | The same. It is counted now. |
| That also reset the total of the bytes ever taken | `Declining` subtracts an earlier total from it, so a replica that was behind at that moment would have aborted on the overflow. The total now stays. No run has shown that. |
| The first needed batch moves back, as when a disk is no longer pressed | The mark passed for the batches before it too. It is now a range, which replaces the rule that reset it when the replica began or ceased to apply. That has no test of its own. |
| Spilled and retired batches | They are not needed again from a peer. |
| A request's gaps, a relay's start, what a supplier owes | Each is worked out from the lane again, or expires. |
| What a catch-up's sources lack (`missing_ranges.rs`) | A source's holes are forgotten with its next entries. Where it has trimmed is kept for the whole transfer, which can only leave more to the backfill. |

## Tests

Each fails without its part of the fix.

- `a_bare_majority_commits_within_round_trips_although_a_purge_has_dropped_half_a_command`: 74 ms after the links heal, and 2,402 without the fix.
- `the_start_of_a_large_command_is_asked_for_again_after_a_purge_has_dropped_it`
- `the_part_of_a_dead_replicas_lane_that_a_peer_holds_is_kept_while_we_fill_our_gap`
- `each_way_of_giving_up_a_batch_is_counted_and_takes_nothing_from_the_bytes_ever_taken`

**What failed.** The first test's draft cut the voter off for 5 s, and took 2.1 s with the fix. That is another wait: after 3 s of absence, [the membership check](../roll-call.md) gives a silent third voter 2 s to object.
The cut now lasts 2.5 s, the test checks that the batches were dropped, and its limit of 500 ms is the same.
