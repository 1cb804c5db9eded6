# Large values in one room

**The problem.** The comparison with etcd got rows for a transaction of 16 puts of 1 KiB, and for values of 1 MB. A lone transaction ran at a third of etcd's rate, and took 4.7 ms where a put took 1.6, also with the
data in memory. A lone put of 1 MB ran at 0.5 to 0.6.

Both are [sent ahead of the lane](values-ahead.md), as is every command over 16 KiB. A trace of the system calls showed two waits in which all three replicas slept:

- **A timer.** A command is due once the links have taken its pieces. They take them at the end of a turn, after the turn has looked for what is due. With no other input, the next turn came from the queue's timer of 4 ms.
- **The spare rate.** Pieces go at the rate that their receiver grants for what can wait. That is a share of 1.2 times the most that it has seen in 15 ms, and was 10 to 43 MB/s after a start. A lone megabyte cannot show
  more than 67 MB/s in such a window. So its pieces took 10 of its 21 ms, on links that the probe had put at its ceiling of 122 MB/s.

## The options

Each cell is our rate over etcd's, as the range of two or three alternated runs of `cargo xtask versus`. Everything shared four cores of a busy machine, in the `sim` profile.

| | transaction, data in memory | 1 MB, data in memory | a small put beside a writer of 1 MB, on a disk |
|---|--:|--:|--:|
| Before | 0.35 to 0.38 | 0.48 to 0.62 | 1.29 to 1.59, and in a later hour 0.76 to 1.03 |
| A. In one room, a value goes straight into the lane if the links carry the whole lane in 15 ms (`764cd504`) | 0.73 to 0.82 | 0.61 to 0.70 | **0.53 to 0.62**, in the first hour |
| **B. In one room, the last piece causes another turn at once** | 0.61 to 0.89 | 0.49 to 0.60 | 0.80 to 1.06, in the later hour |

A came first, since we had seen only the spare rate. Its gain for transactions then showed the timer. It buys a fifth for a large value by halving the rate of the small ones beside it, which is what sending ahead is there to prevent.
B has the larger gain without that price. Across regions it would save 4 ms of 200 at most, and other inputs cause turns sooner, so it is not done there.

`in_one_room_a_value_that_is_sent_ahead_of_the_lane_waits_for_no_timer` shows it in the simulator, whose turns are 1 ms apart. A value of 16,000 bytes waits 3.3 ms, and one of 17,000 waits 4.4, or 5.1 without B.

## What is left

A lone put of 1 MB stays slower than etcd's, and eight at once are about level. After the pieces' 10 ms, nothing overlaps: the value is hashed and cut into batches in 1 ms, written and synced, and then joined, hashed and applied in 3.
Copies of it take 4.6 ms of the three replicas' 31 ms of processor time. Even A, at the links' whole rate, reached only 0.7. The next steps would be a grant that starts from the probe's rate, a probe that can time more than 1 Gbit/s,
and writing a piece to the WAL as it arrives.
