# A replica copied the state although four peers had its slots (fixed)

**How it showed.** Replicas were seen to copy the state after restarts that were far shorter than the history. A plain rolling restart does not do it. In the player it takes a replica that is cut off for 6 s, while its two nearest peers restart.

**Cause.** A restart drops the slots and batches that the store had applied. The replica that returned got its slots from a peer that said that it kept them. But it asked for their batches by distance alone, and a status only says how many batches a peer
has *received*. So it asked the two that had dropped them, again and again. It then counted as stalled, and copied 3.6 MB.

**Fix.** A peer that has applied our next slot and no longer keeps it is not asked for batches that it has applied, as long as a responsive peer does keep that slot.

**Test.** `a_replica_that_returns_needs_no_copy_although_its_nearest_peers_have_restarted` fails without the fix. `a_rolling_restart_needs_no_copy` passed before it too. We do not know that every copy that was seen had this cause.

## A backfill started again at each change of members

It was abandoned whenever the members' version rose, which it also does when a disk gets a new ID or is proven. And it then lost the segment that it had begun. Now only a change in the set of other voters ends it, and it keeps what it has received:
`a_backfill_that_is_abandoned_keeps_all_that_it_has_received`. No test has the first half alone.

## Two sources sent the same entries

An idle source was given a copy of another's request even while there was new work. It now gets the new work, once it has shown that it can help. For 400 entries that is 431 replies instead of 505: `two_sources_that_both_answer_send_little_twice`.
