# 603: A catch-up under load passed the bound on disk use, and might never end

**Open.** Partly fixed. **Found by** us, as the price of [the fix for a voter that copies](m3-copying-voter.md).

**How it showed.** The replica used 3 GiB or more beyond the bound. With a limit that fitted the bound, [the copy did not end under load](copying-voter-outgrows-the-bound.md).

**Cause.** A voter that copies keeps the slots since the copy began. Past its limit it dropped them, but still received them, so the next copy had only the rest of the link.
On a link of under twice the write rate, each copy was longer than the last: 9, 10, 11 and 14 s in one run of the player.

**Fix.** If the majority does without the replica, its spilled slots may take only what its store leaves of the bound, and 128 MiB. Once it has dropped slots that came during a copy, it declines
its peers' lanes (`replica/src/declining.rs`), for as long as the copies get shorter. It takes batches again at once if fewer than a majority of the others is responsive, and after 3 s if their stores stand still.
No rule of voting has changed. With a short `history_bytes`, the limit on memory also dropped slots long before that on the WAL, so it no longer shrinks as far.

**Measured.** At 2.5 MB/s of writes on a downlink of 5, with a history of 6 MiB and the limit lowered to four histories, the copies took 10.0, 7.5, 5.2, 3.7 and then about 3 s.
The last ended 58 s after the replica had returned, under load. These are single runs of the player, and none is of real processes.

**Cost.** When three replicas died meanwhile, the p99 in the worst second was 1.0 s. In a run in which the replica had not declined, it was 0.6 s in that second.

**Tests.** `the_wal_of_a_copying_voter_that_is_not_needed_stays_within_the_bound_on_disk_use` was an expected failure, and now gives agreement the least room that a replica does.
In `a_copy_that_outlasts_what_the_wal_may_keep_becomes_faster_than_the_writes` the copy gets 4.0 MB/s, and 2.1 without declining. `a_replica_that_leaves_its_links_to_its_copy_votes_as_soon_as_it_is_needed` has the cost.

**What is left.**

- If the majority needs the replica, each acknowledged append must be on its disk, and its store can take none until the copy ends. Only refusing appends would keep the bound.
  `the_wal_of_a_copying_voter_that_is_needed_stays_within_the_bound_on_disk_use` is expected to fail.
- If the bound on disk use leaves the WAL only a few seconds of writes, and the link has only twice their rate, the copies go on as traced below. That has no test.
- With values of 32 KiB on a downlink of 20 Mbit/s, the copy took only half of the free link for 40 s, and got no shorter meanwhile. We did not trace that either.

## A short history kept a catch-up from ending

**How it showed.** With a history of 384 KiB, 2.5 MB/s of writes and a downlink of 5, the copies went on for as long as the load.

**Cause,** from a trace of each copy and each dropped slot. The slots that pass during a copy could take 32 histories, which is 12 MiB or 5 s. The first copy took 6.8 s, and so ended 155 slots short of what was left.
Three copies then aimed at the start of the kept slots, which moved on as fast as they did. Declining the batches brought the copies down to 2.7 s. But the last one must run beside the batches again: it took 4.8 s, overflowed, and the cycle began anew.
Our guess had been a gap in the batches just as declining ends. The drops showed the limit instead, with 14 MB in the WAL and only 3 to 6 in memory.

| option | verdict |
|---|---|
| Decline for more rounds | The rounds had stopped shrinking, at their fixed cost. |
| Aim beyond the start of the kept slots | It would save the three wasted copies, and not the last. Not built. |
| **The limit no longer shrinks with `history_bytes`** | Chosen. That setting is for memory, these slots are in the WAL, and the bound on disk use limits them anyway. |

**That alone failed.** The copy then ended in second 12, and the replica was still not current in second 85. Seeds 6500 and 6501 stalled too. Spilled ranges were read back only while memory held under 2.5 histories, which the recent slots alone
exceed. So one range came back for each checkpoint, no faster than the log grew, and only the overflow had ever ended that. Both limits now count from the usual history, or from a longer one.

**Cost.** An operator who has lowered `history_bytes` may see a replica use more memory during a catch-up, though never more than with the default.

**Tests.** `a_catch_up_ends_under_load_however_short_the_history_is` was an expected failure, and passes as it stood. Other tests used a short history to force the overflow, so they now lower `catch_up_bytes_min`, and play the same histories as before.
So do the simulator's seeds, except the long runs. Those demand that laggers become current under load, and play the shipped limit. Seeds 6500 to 6509 pass, and no fresh ones were played.

## Why 0.4.0 has no cure for the rest

This is by reading and arithmetic. The limit on spilled slots is unchanged, so the stall should remain, but we did not play it again. Setting `catch_up_bytes_min` to 0 in the test above is the way to.

The last copy must run beside the batches, and the WAL must keep all that passes meanwhile. That was 4.8 s of writes on a link of twice their rate. The WAL may always take 128 MiB, so the stall needs
over about 25 MB/s of writes, a store that is at its bound on disk use, and that narrow link, all at once.

| option | verdict |
|---|---|
| Let the WAL pass the bound for the last copy | It is this record's first bug again. |
| Slow the writers until the copy ends | One replica that the majority does not need would then throttle the cluster. |
| Shorten the last copy | It is the only real cure. The rounds had stopped shrinking at 2.7 s, and we have not traced what that fixed cost consists of. |

The needed voter's expected failure has become a passing test of a stated limit, `the_wal_of_a_copying_voter_that_is_needed_holds_what_is_written_meanwhile`.

## It needs no limit on the WAL

Three sites of the player show the stall with the shipped limit, so the arithmetic above names too few triggers. With writes of 20 Mbit/s, a downlink of 40 and a history of 8 MB, the copies last as long as the load, whether or not
`catch_up_bytes_min` is 0. On a downlink of 80 they take 3 s. With half those writes and a history of 384 KiB, a downlink of 40 stalls and one of 50 does not. So do unlimited links with a round trip of 600 ms, if the history holds under 2 s of writes.
**None of this is traced,** and we did not play it with the default history. These are runs of one seed. The first case ended in time on four others, so it is not an expected failure:
any change of its history could make it pass with nothing fixed.

## The cause, in 0.5.0

We printed the lagger's slots once a second in two of those cases. It had **never spilled anything.** A spilled range forms once four of its peers' checkpoints have passed. Until the first one, a replica kept only one
`history_bytes` of slots, and dropped the older. That also dropped the checkpoints that it was counting. So if the history held less than four checkpoints, each copy ended before the slots that were left,
and the next began. The limit on the WAL, and the fixed cost of a round, had nothing to do with it.

**Fix.** The limits are the same before the first range as after it, which removes a rule. Beyond 144 MiB, a replica also spills at once, and keeps no history for its peers.

**That alone failed** in another history of the second row below. After the copy, agreement applied all the kept slots at once. They were over two histories, so it dropped them before the store had been
given them. From then on agreement kept up by itself, so it did not count as catching up, and each copy ended a history too early. The limits now go by the store's slot, and last until it has what was kept.

| three sites, with writes of 20 Mbit/s for 30 s | the copies ended in second | now |
|---|--:|--:|
| A downlink of 40 Mbit/s, and a history of 8 MB | 31 | 10 |
| A round trip of 600 ms, and a history of 3 MB | 32 | 6 |
| The first, with `catch_up_bytes_min` of 0 | not played again | 10 |
| The first, with half the writes and a history of 384 KiB | not played again | 5 |

**Cost.** A replica may hold up to 288 MiB of batches in the first seconds of a catch-up, as it could later in one.

**Test.** `a_catch_up_ends_under_load_on_a_link_of_twice_the_writes_and_on_a_long_one` has the first two rows.

## What a user still meets

- **A catch-up may not end under load if the slots that pass during its last copy do not fit the bound on disk use.** That takes a store at its bound and a link with little to spare, or hosts with no
  processor to spare ([a fault at the peak](../a-fault-at-the-peak.md)). It has no test. With large values on a thin link, a copy can also leave half of the link unused for a while.
