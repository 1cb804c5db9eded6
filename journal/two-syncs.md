# A vote takes two syncs in a row

**The problem.** A vote waits for the WAL's sync and then for [the anchor's](bugs/106-anchor-was-not-synced.md). A group of over 64 KB also waits for the WAL's sync point in between. etcd syncs once, and one caller's
puts run at 0.8 of its rate. Could the syncs run at once, or one of them go?

**The answer.** We changed nothing. On one device, two syncs at once take as long as two in a row.

## The measurement

A C program made the WAL's and the anchor's own system calls, on ext4 on a virtual disk, with a second thread for the parallel cases. It ran the cases in turn 300 times. These are the medians of two such runs, in µs.

| group | syncs | time |
|---|---|--:|
| 400 bytes, over filler | the WAL alone | 157; 157 |
| | **the WAL, then the anchor** | 283; 274 |
| | both at once | 287; 274 |
| 200 KB, at the file's end | **the WAL, its sync point, then the anchor** | 808; 773 |
| | the WAL, then the other two at once | 777; 748 |
| | the WAL, then the anchor | 643; 616 |

An anchor on a second device should gain from running at once. We had none to measure.

## The options

| option | gain | verdict |
|---|---|---|
| The anchor beside the WAL | None here | Unsafe too. A crash can leave the anchor one group ahead, and so does a rollback of a group whose vote was shown. The two look the same. |
| The same, with a copy of the group in the anchor, from which a start replays it | None here | Safe. But it puts users' values on the system disk, where they would need their own encryption and purge. |
| The sync point beside the anchor | 3%, of large groups only | Safe, but not worth a thread. |
| The anchor serves as the sync point | 20%, of large groups only | Damage to the last group would be cut off as a torn write, and only then show as an old folder. With a damaged anchor too it would pass for a reboot. |

The last gains 0.16 ms of an append's 270 across regions, and nothing for a lone put. Take it up if a real disk limits the highest rate.

**So the floor for a lone put is one sync more than etcd's**, about 0.12 ms here, of 2 ms. [The rest of that wait](a-lone-put.md) is wake-ups and turns, which is where to look.
