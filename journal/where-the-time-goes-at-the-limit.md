# Where the time goes at the highest rate, and during a recovery

[The earlier table](where-the-time-goes.md) is of a load at which the machines mostly wait. This one is of three that fill them.

| job | load |
|---|---|
| **1 KB** | `saturated` for 25 s, of which the last 15 count, since the log is then trimmed. 28 callers keep 50,400 appends open. |
| **100 bytes** | The same with values of 100 bytes and 168,000 open, for 12 s. The last 9 count. |
| **Return** | 50,000 appends of 1 KB a second from 100 writers. `iad`, `sjc` and `lhr` are killed at second 15 and restart at 40. Seconds 40 to 60 count. |

**Method.** A quiet virtual machine with 32 cores (AMD EPYC), the `sim` profile, and the data in memory. Each job ran once with a temporary patch that notes the time at 19 points of one append in 64, and once without.
The patch is `97fa5966`, with its scripts in `testing/lab/trace`. Every append was answered, and every answer was right.

## Before the work on speed

This is `8bd321c7`.

### The rate, and its limit

| | 1 KB | 100 bytes | Return |
|---|--:|--:|--:|
| Appends a second, plain; traced | 163,000; 174,000 | 313,000; 305,000 | 50,000 |
| p50 and p99 in ms, traced | 307, 483 | 562, 984 | 256, 520 |
| Core-seconds that the host withheld, plain; traced | 3.9; 40.8 | 1.5; 9.6 | 14.0; 1.0 |
| A replica's µs for an append, plain | 16.8 | 6.6 | 24.6 |
| The lab's | 29.5 | 16.9 | 111.5 |
| **The limit of this machine at those costs:** 32 cores over seven replicas and the lab | 218,000 | 507,000 | |
| **The limit of the busiest thread** | 200,000: `core`, 5.0 µs | 333,000: `apply`, 3.0 µs | |
| **The limit of the links** | 730,000 | | |

In the plain run of *Return* the three were current after 4.6, 7.6 and 13.2 s. The last copied 2.6 GB at 1,085 Mbit/s, and was whole after 19.1 s.

### The phases of one append

Means in ms, of the appends from the 45th to the 55th percentile and of the slowest 1%.

| phase | 1 KB, typical | slowest | 100 bytes, typical | slowest | Return, typical | slowest |
|---|--:|--:|--:|--:|--:|--:|
| The client, and the way to `core` | 10.2 | 10.7 | 5.1 | 29.4 | 3.0 | 34.3 |
| Earlier attempts | 0 | 0 | 0.7 | **629.6** | 0.5 | 65.4 |
| Admission | 7.0 | **139.8** | **297.9** | 299.5 | 0 | **283.6** |
| The timers of a batch and a slot, or a handover | 3.6 | 3.3 | 2.3 | 1.7 | 3.0 | 46.2 |
| The three legs through the network | 220.5 | 303.5 | 201.9 | 139.4 | 244.3 | 328.6 |
| The voter's WAL | 7.9 | 4.2 | 1.3 | 1.2 | 1.0 | 1.4 |
| The store's queue | **43.1** | 41.4 | **44.8** | 74.3 | 0.8 | 0 |
| Applying the slot | 8.3 | 8.1 | 4.7 | 3.2 | 1.1 | 0 |
| The answer | 6.0 | 5.9 | 3.7 | 8.2 | 1.6 | 7.7 |
| **All** | **306.7** | **517.0** | **562.4** | **1,186.5** | **255.3** | **767.2** |
| Of that, the links' own delay | 163.4 | 246.3 | 190.7 | 139.0 | 232.3 | 220.5 |

### When half, 90% and the last of the replicas had finished

Milliseconds from when the append was due, as the median and the p99. Half is the fourth replica of seven, and 90% the sixth.

| job | a replica | half | 90% | the last |
|---|---|--:|--:|--:|
| 1 KB | has the batch | 114; 252 | 144; 284 | 172; 304 |
| | has synced its vote | 164; 321 | 214; 371 | 225; 381 |
| | knows the decision | 249; 406 | 265; 423 | 280; 437 |
| | has applied it | 302; 461 | 322; 484 | 342; 508 |
| 100 bytes | has the batch | 388; 849 | 422; 875 | 448; 900 |
| | knows the decision | 498; 945 | 509; 957 | 532; 979 |
| | has applied it | 565; 1,001 | 605; 1,014 | 672; 1,047 |
| Return | has the batch | 90; 282 | 135; never | 177; never |
| | has applied it | 238; 470 | 259; never | never |

"Never" means that a replica got that append in a copy of the state. One did for 54% of the appends of *Return*.

### What the machines did

Cores of the mean replica, as computing + in the kernel, and then waiting for a core. The kernel's time is sending for `core` and `door`, and writing for the disks' threads. A thread waits for input for the rest.

| thread | 1 KB | 100 bytes | Return |
|---|--:|--:|--:|
| `core` | **0.66 + 0.13**; 0.10 | 0.43 + 0.07; 0.04 | 0.49 + 0.11; 0.02 |
| `apply` | 0.65 + 0.01; 0.11 | **0.91 + 0.02**; 0 | 0.27 + 0.02; 0.05 |
| `door` and `service` | 0.19 + 0.07; 0.38 | 0.21 + 0.04; 0.11 | 0.33 + 0.15; 0.29 |
| `wal` | 0.06 + 0.17; 0.10 | 0.02 + 0.05; 0.07 | 0.02 + 0.05; 0.06 |
| `checkpoint`, `maintain` and `backfill` | 0.34 + 0.36; 0.12 | 0.31 + 0.07; 0.04 | 0.16 + 0.12; 0.04 |
| The whole lab's clients; its links and relays | 2.85; 1.97 | 4.11; 1.22 | 3.93; 1.98 |
| Busy cores of the 32 | 22.9 | 20.1 | 18.5 |

### Why the last were last

- **With 1 KB, distance.** `syd`, `gru` and `sin` were last to get every batch. For 98% of the slowest appends, the phase that was furthest above its median was admission.
- **With 100 bytes, applying.** `iad` and `lhr`, which are nearest to a decision, were last to apply 92% of the slots. Most of the slowest appends had been sent before.
- **In the return, admission,** for 71% of the slowest. The last replica was `iad`, which was still copying, or else `syd`.

So the machines are busy in the first two jobs, and each must be given less to do. In the third they have a third of the cores to spare, and the cure is in how they share the links.

## After the work on speed

This is `ec1f7d1b`, and the patch on it is `b125db31`. The method is the same, and every figure is of a single run. Every append was answered. The plain runs kept every promise, and we did not record the traced runs' verdicts.
`saturated`'s own window allows only about 250,000 a second, so it was also played plain with 84,000 appends open (**wide**). Figures in brackets are of the old code.

### The rate, and its limit

| | 1 KB | 1 KB, wide | 100 bytes | Return |
|---|--:|--:|--:|--:|
| Appends a second, plain | 162,000 (163,000) | 234,000 | 427,000 (313,000) | 50,000 |
| Traced | 198,000 (174,000) | | 422,000 (305,000) | 50,000 |
| p50 and p99 in ms, plain | 298, 731 | 346, 617 | 394, 541 | |
| Traced | 256, 504 (307, 483) | | 400, 549 (562, 984) | 248, 532 (256, 520) |
| Core-seconds that the host withheld, plain | 1.9 | 1.5 | 14.3 | 1.4 |
| That the machine waited for its host, traced | 29.0 | | 17.5 | 0.8 |
| A replica's peak in MiB, plain | 839 | 895 | 480 | 650 |
| A replica's µs for an append, plain | 16.2 (16.8) | 11.9 | 5.1 (6.6) | 20.4 (24.6) |
| The lab's | 29.1 (29.5) | 26.1 | 14.0 (16.9) | 89.9 (111.5) |
| **The limit of this machine at those costs** | 225,000 (218,000) | 293,000 | 644,000 (507,000) | |
| **The limit of the busiest thread** | 233,000: `core`, 4.3 µs | 323,000: `core`, 3.1 µs | 526,000: `apply`, 1.9 µs | |
| **The limit of the links** | 730,000 | 730,000 | | |

**The plain run of 1 KB shows no gain.** It was slower than the traced one, and its `wal`, `checkpoint` and `service` cost up to twice what they did in the wide run, which followed it. It was the machine's first run after the build, but we have not found the cause.

In the plain run of *Return* the three were current after 5.2, 5.3 and 5.5 s (4.6, 7.6 and 13.2). The last to be whole took 13.0 s (19.1), and copied 1.75 GB at 1,076 Mbit/s.

### The phases of one append

| phase | 1 KB, typical | slowest | 100 bytes, typical | slowest | Return, typical | slowest |
|---|--:|--:|--:|--:|--:|--:|
| The client, and the way to `core` | 8.9 | 16.6 | 5.8 | 5.0 | 2.8 | 29.4 |
| Earlier attempts | 0 | 0 | 0 | 0 (629.6) | 0.6 | 84.4 |
| Admission | 5.7 | 50.8 (139.8) | **207.2** (297.9) | **263.5** | 0 | **236.1** (283.6) |
| The timers of a batch and a slot, or a handover | 3.7 | **86.7** (3.3) | 2.4 | 2.5 | 3.1 | 49.4 |
| The three legs through the network | 212.8 | 266.0 | 164.6 | 259.5 | 236.2 | 333.5 |
| Waiting for other batches or earlier slots | 0.9 | 16.9 | 0.2 | 0.3 | 1.0 | 0.1 |
| The voter's WAL | 4.4 | 1.1 | 1.7 | 1.9 | 0.9 | 1.0 |
| The store's queue | 8.9 (43.1) | 33.5 | 8.4 (44.8) | 14.3 | 1.3 | 0 |
| Applying the slot | 5.1 | **59.4** (8.1) | 4.7 | 6.5 | 0.7 | 0 |
| The answer | 5.1 | 18.4 | 5.3 | 5.2 | 1.4 | 4.7 |
| **All** | **255.6** (306.7) | **549.3** (517.0) | **400.3** (562.4) | **558.6** (1,186.5) | **247.9** (255.3) | **738.7** (767.2) |
| Of that, the links' own delay | 165.4 | 242.0 | 148.7 | 239.7 | 224.2 | 219.2 |

### When half, 90% and the last of the replicas had finished

| job | a replica | half | 90% | the last |
|---|---|--:|--:|--:|
| 1 KB | has the batch | 106; 181 | 134; 225 | 160; 239 |
| | has synced its vote | 154; 302 | 203; 333 | 216; 369 |
| | knows the decision | 236; 384 | 252; 398 | 270; 428 |
| | has applied it | 249; 496 | 266; 507 | 283; 522 (342; 508) |
| 100 bytes | has the batch | 290; 383 | 312; 438 | 338; 444 |
| | knows the decision | 391; 519 | 403; 530 | 425; 552 |
| | has applied it | 402; 533 | 416; 547 | 437; 567 (672; 1,047) |
| Return | has the batch | 89; 251 | 133; never | 159; never |
| | has applied it | 232; 447 | 253; never | 659; never |

A replica got 48% of the appends of *Return* in a copy of the state (54%).

### What the machines did

| thread | 1 KB | 100 bytes | Return |
|---|--:|--:|--:|
| `core` | **0.62 + 0.09**; 0.06 | 0.51 + 0.08; 0.04 | 0.42 + 0.10; 0.03 |
| `wire`, which is new | 0.10 + 0.07; 0.07 | | |
| `apply` | 0.48 + 0.02; 0.05 | **0.80 + 0.02**; 0.01 | 0.20 + 0.02; 0.06 |
| `door` and `service` | 0.21 + 0.06; 0.35 | 0.26 + 0.03; 0.13 | 0.29 + 0.14; 0.24 |
| `wal` | 0.08 + 0.07; 0.07 | 0.03 + 0.03; 0.07 | 0.02 + 0.02; 0.04 |
| `checkpoint`, `maintain` and `backfill` | 0.34 + 0.28; 0.11 | 0.41 + 0.11; 0.05 | 0.13 + 0.09; 0.03 |
| The whole lab's clients; its links and relays | 2.79; 2.34 | 4.75; 1.24 | 2.89; 1.80 |
| Busy cores of the 32 | 22.0 (22.9) | 21.8 (20.1) | 14.9 (18.5) |

### Why the last were last

- **With 1 KB, distance.** `syd` was last to apply 83% of the appends. For 37% of the slowest, the phase furthest above its median was the way to the proposer, for 32% the wait for a slot, and for 15% applying. It was admission for only 5% (98%).
- **With 100 bytes, distance too.** `syd` was last to apply 99%, so the nearest replicas no longer fall behind. Admission was furthest above its median for 83% of the slowest.
- **In the return, admission,** for 65% of the slowest (71%). The last replica was `iad`, or else `syd`.

### What is now the limit

- **With 1 KB, this machine, and then `core`.** In the wide run the replicas and the lab took 25.7 of the 32 cores, and `core` was 73% busy. The rate is 80% of what the machine allows at those costs, and a third of what the links carry.
- **With 100 bytes, `apply`,** which is 82% busy. The queue now stands in admission, and no longer before the store.
- **In the return, admission,** while half of the cores are idle.

[The speed of 0.5.0](speed-of-0.5.0.md) has the targets, and the runs under faults.
