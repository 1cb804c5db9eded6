# Replicas stay behind for minutes when the log takes half of their downlink (open)

**How it showed.** The player ran worlds 52036 and 88011 with `--site-caps`, at 5,000 appends a second throughout. The log is 41 and 44 Mbit/s, each downlink has 80, and the faults end by second 47.
Every append that was owed an answer got one, but a replica that is behind refuses linearizable reads, and its subscribers lag. Each figure is from one run.

| | at `9ee8435`, 150 s | at `d4c6884`, 150 s | at `d4c6884`, 260 s |
|---|---|---|---|
| 52036 | gru is current at second 108 | gru is not current | gru is current at second 200 |
| 88011 | gru is not current, and one stale read waits 20 s | gru and jnb are not current | neither is current until the load has ended |

The check is right to ask for more. In 52036 the wire leaves a copy about 25 Mbit/s, and the state is 60 MB, which is 20 s. [M3](m3-copying-voter.md)'s aim, that a copy ends under load whenever the links have more than the write rate, is not met in any useful time.
No copy was seen to stand still for good, but each is slower than the writes, so whatever starts one again makes it longer.

**Cause.** Four or five replicas lag at once, and these things add up. The figures are of gru in 52036.

1. *A gap costs a second copy.* gru was cut off twice more during its first copy. When that arrived, at second 61, the slots after it had gaps that the current peers could no longer fill. The next copy is of all that has changed since the first gap, and not only of the gaps.
2. *A slot from another lagger ends a copy,* [after 10 s or more](trickle-ends-a-copy.md). gru lost 16 MB so at second 75, for one second's worth of slots, and sin lost 57 MB.
3. *The tail is fixed when a round begins.* It is what too few stores hold, and it is fetched whole, on top of the state. gru's last round began just as a fourth store became whole. So after the 60 MB of the state it fetched 240,000 entries,
   260 MB in 90 s, that enough stores had by then held for half a minute. In 88011 both laggers end in such a tail, of 148,000 and 200,000 entries.
4. *Batches come twice.* For 45 s another lagger sent gru 8 Mbit/s of batches that it already had, a third of the room for its copy. Neither the fetcher nor the backstop leaves out the batches on a shelf that is out of memory, and those are dropped on arrival.
   Which of them asked was not traced.

In 88011 the copies also get only about 10 Mbit/s. The laggers' downlinks are 93% full, their peers' links take 57 Mbit/s where a current replica's take 46, and the copy [gives way](copy-leaves-gaps.md) to those.

**How often.** At `d4c6884` we began 60 fresh worlds with `--site-caps --calm 90`, and had time for 30: 640000 to 640031, without 640025 and 640030. Of those, 28 kept every promise. 640007 has this bug: bog lost two copies
to slots, ended in a tail of 238,000 entries, and was not current 80 s after the last fault. In 640021 all copies ended by second 64, but 925 appends went unanswered at its two busiest sites, as in [M11](m11-backlog-refused.md). In both, the log takes 44 Mbit/s of a downlink of 80.

**Is it new?** Not in 88011, where gru's copy got 8 Mbit/s at `9ee8435` and 9 at `d4c6884`. In 52036 it got 22 in both until second 60, and about 25 once the second copies of batches had ended, so [the lulls](drifting-delay.md) are not the cause.
At `9ee8435` gru got no such batches in that run. The rule for the tail is the same in both commits, and at `9ee8435` a slot ended a copy at once. One run each cannot say whether they have become likelier.

**Tests.** `a_replica_that_is_cut_off_again_during_its_copy_ends_it_under_load` has the first cause, and is expected to fail: with two cuts of 4 s the copying outlasts the load, which ends at second 28. With one of 8 s it ended by second 22 to 25, in three seeds.
The second cause is the stated cost of its fix, and the fourth has no test.

**The third is fixed.** Each reply with entries now says how far enough stores hold the log. A round's tail begins after that, and a tail that is under way ends once that has passed its end. The backfill fetches the rest.
`a_tail_that_enough_stores_have_come_to_hold_during_the_round_is_skipped`, `a_tail_ends_once_enough_stores_hold_the_rest_of_it_and_leaves_that_to_the_backfill`

**What failed.** Five sites, two of which are cut off for 8 s, show the same in a minute: the last copy ended at second 71, after the load. When the fetcher left out the batches on shelves it ended at 76, and at 73 when a slot's wait no longer ended a copy either.
Neither was kept, or played in the two worlds. Without that wait, a majority can stall on a peer that cannot serve.

**A faster copy does not cure the first.** Since copies became [a class on the links](../one-transport.md), the test's copy gets 13 to 14 Mbit/s, which is nearly all that the log leaves of its wire. But the second copy is 36 MB, all that has changed since the first gap.
With the whole wire it would still end at about second 27, and the test allows 26.

**The first, second and fourth are fixed** by [fetching only the gap](../only-the-gap.md), and the test passes.

**A fifth cause** is that the catch-up [gave way to its own site's subscribers](../hidden-queues.md#a-laggers-own-subscribers). That is partly cured. World 52036 now keeps every promise. In 88011 [this cause remains](stale-reads-behind-laggers.md).
