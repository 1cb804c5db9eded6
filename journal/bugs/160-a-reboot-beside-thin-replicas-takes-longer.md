# 160: A reboot beside three thin replicas takes about a second longer

**Found by** the player's test `three_thin_replicas_delay_a_reboot_of_the_others_only_by_its_wait`, after clusters of any size had begun to [wait 3.2 s for later members](../restored-founders.md). It is open, and that test fails.

**How it shows.** Four of seven lose power while the other three have thin links. Beyond the grace of 7 s an append waits 4.30 s, where the test allows 4. Every promise is kept.

It is no accident of one seed. These are the longest waits beyond the grace, estimated from the player's p99 for each second:

| seed | release 0.3.0 | now | now, with `LATER_MEMBERS_WAIT` at zero |
|---|--:|--:|--:|
| 29, the test's | 2.6 s | 4.3 s, by the test | 1.7 s |
| 1 | 3.3 s | 4.0 s | 3.2 s |
| 2 | 3.1 s | 3.9 s | 3.4 s |
| 3 | 3.2 s | 4.5 s | 2.9 s |

**Cause.** The last column shows that it is that wait. How is not traced, since the wait ends long before the grace does. The four used to vote from their start, with the quorum of all voters.
They may then have fetched the batches that only the thin replicas hold, or decided small slots with them, before a backlog had built up.

**A cure to try.** Let a waiting disk vote, with a quorum that nobody can meet until the 3.2 s are over. That needs a new value of `Quorum`, which today is clamped to the number of voters, and so a cluster version.
