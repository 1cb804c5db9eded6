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
