# A lone put in one room

**The problem.** With three replicas on one machine, one caller's puts ran at 0.7 to 0.9 of etcd's rate, although they cost less processor time than etcd's. The target is 1.5.

## Where the time goes

`perf record` of every system call of the three replicas, on a virtual machine with 32 cores. This is one put at the first proposer, of 2.4 ms under the trace, with the three changes that are kept below.

| step | µs |
|---|--:|
| The first proposer reads the call, takes a turn and sends | 310 |
| A peer's transport wakes, and takes a turn as far as its vote | 170 |
| Its WAL's thread wakes and writes | 130 |
| **The sync** | **330** |
| The peer takes a turn, and sends its vote: first to the other peer | 330 |
| The first proposer's transport wakes, and decides | 240 |
| The applier applies, and waits for the replica's lock behind two more turns | 320 |
| The service's thread wakes and answers | 100 |
| The client takes the answer and sends the next call | 470 |

The floor is the sync, the client and one round trip, or about 0.9 ms here. The rest has no largest part. No function of ours has 1% of the profile by itself. A turn takes 100 to 200 µs, since it runs
all of agreement, the strategy and flow control once, on caches that other work has emptied. A put needs four turns in a row.

## The options

Each was a switch in one build, without link-time optimisation. All clusters ran side by side, and one Go client called them in turns of 150 ms, seven times. These are the medians of the p50, in ms.
The machine ran nothing else, but its host was busy, so differences under 5% are noise. The switches were too rough to keep.

| | on a disk | with the data in memory | kept |
|---|--:|--:|---|
| Before | 1.98 | 1.96 | |
| A. Whoever holds the turn serves the inputs that came meanwhile, where each had woken the replica's thread | 2.04 | 1.87 | yes |
| A, and the caller's thread takes the turn if the lane is empty | 1.88 | 1.75 | yes |
| A, and the WAL and the store get their work before the strategy runs | 1.93 | 1.64 | yes |
| **All three** | 1.87 | 1.84 | |
| All three, and small slots are applied within the turn | 1.78 | 1.55 | No. Applying reads the disk, so a hung disk would silence the replica. |
| All three, and a group's second copy lies right behind it | 1.82, with the row above | | No. One lost write would take both copies. |
| The replica's thread takes all turns, and spins for 1 ms before it sleeps | 1.77 | 1.60 | No. It doubles the processor time. |
| The WAL's thread and the applier spin too | 1.86 | 1.79 | No. Four to five times the processor time. |
| etcd 3.7.4 | 1.56 | 1.42 | |

We had guessed that wake-ups were the cause. Spinning removes most of them, and gains a tenth at best. With the data in memory a put is hardly faster, since the next one then waits for turns that the sync used to hide.

The trace led to four more changes, which were not timed alone:

- A vote goes to the first proposer first.
- Datagrams are sent after the replica's lock is released.
- The applier leaves its results where the thread that holds that lock finds them.
- An earlier deadline only sets the timer of the replica's thread again. It used to cost a turn.

The simulator takes the split turn too, in its worlds with a round trip of 2 ms.

## What is left

A ratio of 1.5 needs a turn that runs only the parts that an input concerns: a vote would then pass through agreement and one link, and not through the strategy. That is a second path through the replica,
which the simulator would have to cover as well as it does the first. It was not built. Nor was profile-guided optimisation tried, which suits such a flat profile, and would need a training run in each release.
