# 802: The tests' power losses did not reboot

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

**How it showed.** `power_loss` in the lab and the player lost unsynced data, but its replica saw the same boot, as no real one does. So the scenarios' bounds never met the wait
of 7 s, and the search drew no reboot. The seeds also dropped some rollbacks, which they play since [106](106-anchor-was-not-synced.md).

**Fix.** `power_loss` reboots, and `reboot` is only another name for it. The search's score leaves out the documented wait: at most 7 s, and only while faults keep the sound
sites from all voters and from a majority that has not rebooted. Otherwise every search would find that wait and nothing else.

**The old bounds stay.** The wait would cover up the delays that two attacks were kept for, so the player also plays them with the reboot hidden, against their old limits.
A second reader (a model) found that the checker still excused the wait in those runs, which it no longer does.

| attack, with a reboot | longest wait beyond the documented one | limit |
|---|--:|--:|
| `deaf-three-then-power-loss` | 2.07 s | 2.5 s, as before |
| `thin-neighbours-hold-the-batches`, with the links thin for 7 s more, on three seeds | about 2.0, 3.1 and 3.3 s | 4 s. Over 3 s is the known issue that this attack shows without a reboot too. |

**Seen, and not traced.** If those thin links recover 5.1 s after the reboot, commits still resume only 2.9 to 3.8 s later (eight seeds), which is after the grace has ended. Meanwhile
one replica offered 45 Mbit/s to a link of 0.9.

**Tests.** `the_search_finds_a_long_start_grace_in_the_shipped_replica` keeps its old form, and scores the whole wait. A version that looked for 4 s beyond the
documented 7 s, in schedules of 12 s, found only 2.7 s on a later commit.
`three_thin_replicas_delay_a_reboot_of_the_others_only_by_its_wait` is new. The lab's `power_loss_and_slow_disks` passes with reboots.
