# 160: A reboot beside three thin replicas takes about a second longer

**Found by** the player's test `three_thin_replicas_delay_a_reboot_of_the_others_only_by_its_wait`, after clusters of any size had begun to [wait 3.2 s for later members](../restored-founders.md). It is open, and that test fails.

**How it shows.** Four of seven lose power while the other three have thin links. Beyond the grace of 7 s an append waits 4.30 s, where the test allows 4. Every promise is kept.

It is no accident of one seed. These are the longest waits beyond the grace, estimated from the player's p99 for each second:

| seed | release 0.3.0 | now |
|---|--:|--:|
| 29, the test's | 2.6 s | 4.3 s, by the test |
| 1 | 3.3 s | 4.0 s |
| 2 | 3.1 s | 3.9 s |
| 3 | 3.2 s | 4.5 s |

**Cause.** Not traced. The two builds differ in more than that wait, so even its part is a guess. The wait ends long before the grace does, so it cannot add to it directly. But the four used to vote from their start, with the quorum of all voters.
They may then have fetched, during those 3.2 s, the batches that only the thin replicas hold. To tell, set `LATER_MEMBERS_WAIT` to zero and play the same seeds.
