# The scenario player: the whole system on a virtual clock

On thin links a fault sets off relays, repairs, catch-ups and failovers, which take more capacity than the fault did. That loop
ran only in the lab, in real time, where two runs of one world can differ fivefold and two labs fill the machine. A change to the flow
control has to be judged on hundreds of worlds, and a bad run has to be repeatable.

| option | for | against |
|---|---|---|
| Give the seeded simulator capacities and clients | One simulator | Its worlds are tiny so that a seed takes under 0.1 s, and it has no floors, stretches or scenario files |
| Run the real processes on a virtual clock | Nothing is modelled | Threads, QUIC, TLS and HTTP/2 would all have to be made deterministic |
| **Drive the parts that have no I/O, and share the rest with the lab** | The same load, links, TCP, checker and report as the lab | The glue between those parts is written twice |

Only the third was built.

## What is shipped code, and what is not

| shipped | shared with the lab | modelled in the player |
|---|---|---|
| `Replica`: agreement, strategy, links, admission | The scenario, and every request drawn from it | The server's threads: a replica takes a turn on each whole millisecond at which it has work |
| The WAL, the store, catch-up and backfill | Links, queues, loss and TCP (`testing/network`) | The client port's sessions, and the client's dialling |
| The client's router and subscription cursor | The checker, the measures and the report | QUIC for datagrams: 54 bytes of headers each, and a handshake of one round trip, once |
| The windows of bulk transfers and subscriptions | | QUIC for bulk transfers, packet by packet; HTTP/2 as 14 bytes a message; disks in memory |

Processor time, TLS, the client port's quotas, followers and leases are left out.

## Lab against player

Both at `5005cc1`. The lab had a 32-core machine to itself and ran two scenarios side by side (`tenfold` alone). Its lateness at p99 was 1.8 to 4.7 ms.
One run each, unless more are shown. Times are in ms, and *bytes* are peer bytes for each payload byte.

| scenario | p99, lab | player | difference | p50, lab | player | bytes, lab | player |
|---|--:|--:|--:|--:|--:|--:|--:|
| `weather` | 331 | 314 | −5% | 225 | 219 | 9.54 | 9.63 |
| `steady` | 282 | 268 | −5% | 173 | 165 | 8.05 | 8.01 |
| `pause` | 291 | 280 | −4% | 240 | 230 | 8.71 | 8.63 |
| `slow-link` | 3,114 | 3,087 | −1% | 214 | 201 | 8.34 | 8.23 |
| `lossy` | 287 | 277 | −4% | 178 | 171 | 8.83 | 8.84 |
| `three-down` | 426 | 415 | −3% | 268 | 259 | 9.51 | 9.40 |
| `hunted` | 342 | 317 | −8% | 222 | 214 | 8.79 | 8.80 |
| `tenfold` (the lab's for 20 s) | 303, 305, ∞ | 269 | **−11%** or more | 194, 185 | 167 | 6.91, 6.93 | 6.88 |

Collapses vary from run to run, so the player was given several seeds.

| scenario | lab | player |
|---|---|---|
| `narrow`, appends unanswered | 32,200; 56,400 | 37,800; 35,200; 22,900 |
| `thin-inbound`, p99 | 2,402; 1,498 | 1,659; 1,877; 3,835 (66 unanswered) |
| world 9004, p99 | 662; 603 | 620; 677; 717 |
| … longest wait | 9,949; 8,540 | 7,318; 10,880; 9,805 |
| world 9017, p99 | 1,643; **8,244** (1,183 unanswered) | 755 to 1,689 in seven runs, none unanswered |

The slow phases are the same too. In 9004 both are worst from second 15 (p99 9,617 and 8,208 in the lab, 6,985 in the player) and next from
second 21 (4,690, 3,088 and 2,907).

## What differs, and why

- **The player is 6 to 13 ms faster at the median.** Its processors are infinitely fast, while each hop in the lab passes several threads and
  a relay. With the machine to itself an earlier commit's `steady` had a p99 of 271 in the lab, so much of the gap is probably the neighbouring run.
- **`tenfold` is limited by processors, which the player does not model.** Of four runs in the lab, two collapsed: one of 20 s in which the lab was
  22 ms late, and one of 60 s that left 217,000 appends unwritten. `0c7d923`, timed alternately for 20 s, gave 340, 469 and 661. Judge that load in the lab.
- **The lab's worse run of 9017 has no match.** The host withheld 101 core-seconds in that round of runs, against 22 in the milder one's, and the
  `thin-inbound` of that round was 200 ms slower at its healthy sites. A stall could tip a world that is so near its limit, but that was not shown.
  The player may understate the worst worlds, so confirm those in the lab.
- **9004 and `thin-inbound` are milder than at `0c7d923`** (7.8 s and 16 s), in both. The lab's TCP has since begun to back off, which would slow the
  subscribers that filled the links. The cause was not isolated.
- **QUIC's acknowledgements of datagrams are not charged.** A live connection sends one every 128 packets or 100 ms. The lab counts every real
  packet, and on the benchmarks the two counts of bytes agree to within 1.3%, so they were left out.

## Speed

A world takes about 120 s of one core and up to 2 GB: forty of them took 83 core-minutes, on a busy machine. A hundred should therefore take
six and a half minutes on 32 cores, and somewhat more for the last few to end; that was not run as such. The profile is flat. No function has over 7%,
and most of the time is in the shipped code, which runs seven times over. Huge pages saved about a tenth. The allocator uses them unless the
simulator is built in one command with the server, which turns them off.
