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

## What was left then

A ratio of 1.5 needs a turn that runs only the parts that an input concerns: a vote would then pass through agreement and one link, and not through the strategy. That is a second path through the replica,
which the simulator would have to cover as well as it does the first. It was not built. Nor was profile-guided optimisation tried, which suits such a flat profile, and would need a training run in each release.

## After the data path was rebuilt

The ratio had fallen to 0.74. We traced every system call again, in the `sim` profile, with three replicas and the client on four cores of a busy machine, and ext4 without a journal on one virtual disk.

### Against the floor

The counts are for one put, at all three replicas together. The floor is our estimate for this design's guarantees, with one thread for the disk and one for all else.

| | counted | floor |
|---|--:|--:|
| Syncs | 6.9 | 6, of which a put waits for 2 in a row. etcd has 3, and waits for 1. |
| Writes to files | 17 | 12: a group, its spare, the sync point and the anchor. The echo is the fifth. |
| Datagrams sent | 10 | 4: two proposals and two votes. The rest tell the peers of each other's votes and of the decision, or repair losses. |
| System calls | about 115 | about 45 |
| Wake-ups of `core` | 11 | 7 |
| Turns that a put waits for | 4 | 4 |
| Wake-ups that it waits for, within the replicas | 8 | 5 |

This is the quicker of two puts in a row, with the data in memory, under the trace. etcd's p50 was 1.0 ms in the same run.

| step | µs |
|---|--:|
| `service` reads the call, and `core` wakes | 100 |
| A turn makes the batch and the proposal, and sends | 145 |
| A peer wakes, and takes a turn as far as its vote | 140 |
| Its WAL's thread wakes and writes | 65 |
| The peer's next turn sends the vote | 80 |
| The first proposer wakes, and decides | 105 |
| `apply` wakes, behind the rest of that turn, and applies | 230 |
| `service` wakes and answers | 100 |
| The client takes the answer, and its next call arrives | 325 |

So the counts are within a factor of about two of the floor, and again no step is large. The four turns are a third of the wait, and their profile is flat: the strategy 13% of `core`, taking messages in 12, the links 9, and the rest under 5 each.

**On a disk the syncs decide.** A C program made the same calls as a WAL's thread, on three threads at once, as three replicas on one disk do. Each case ran 240 times, in turns of 20. These are the medians of a group, in µs.

| | one thread | three threads, two runs |
|---|--:|--:|
| As etcd does: append to a preallocated file, and sync | 243 | 794; 861 |
| As we did | 404 | 1,842; 1,954 |
| **Without asking for the file's times** | 278 | 1,368; 1,587 |
| The same, and the anchor with `O_DIRECT` | 307 | 1,530; 1,691 |
| The same, and both with `O_DIRECT` | 384 | 1,724; 2,008 |
| Without times, and without the spare, which is unsafe | 274 | 1,234; 1,262 |
| Without times, and without the anchor, which is unsafe | 154 | 638; 695 |

After each group the WAL checks that its file still has its name. That `stat` also read the file's times, and Linux from 6.13 on then gives the next write a finer stamp. So every write changed its inode, which this file system
writes in each sync. Now [we ask only for the size and the inode's number](../crates/disk/disk/src/facts.rs). Expect less from it on an older kernel, or with a journal.

On a quiet machine with 32 cores and Linux 6.18, `sim` builds from before and after each took turns with etcd, in three rounds. Each cell has our puts a second, and the ratio with its range. The later build also has an hour of other
changes, of which none was aimed at these rows.

| callers | before, on a disk | after, on a disk | after, with the data in memory |
|--:|--:|--:|--:|
| 1 | 435; 0.68 (0.67–0.72) | 502; 0.72 (0.69–0.79) | 796; 0.82 (0.80–0.84) |
| 64 | 14,883; 1.41 (1.35–1.41) | 16,684; 1.55 (1.52–1.60) | 28,685; 1.49 (1.45–1.62) |
| 1,000 | 75,564; 2.59 (2.57–2.67) | 72,671; 2.73 (2.55–2.77) | 111,905; 3.87 (3.72–3.90) |

So it takes 0.3 ms off a lone put's 2.27. The disk still adds 0.75 ms to ours, and 0.47 to etcd's.

### What gained nothing

| guess | result |
|---|---|
| An eighth of the groups hold only vote counts: a replica that is idle between two puts reports every 8 ms, and syncs for that. Let it wait until there has been no news for 8 ms (`2033e7dc`). | Those groups fell from 13% to 1%. The ratio stayed at 0.6. With 0.7 ms added to each sync, six alternated runs went from 354 puts a second to 359. Not worth touching the guard against restored machines. |
| The spacing of 4 ms holds up 64 or 1,000 callers. | With `slot_spacing_ms` at 0 or 1, three alternated runs were no faster. |
| Python's lone calls wait for a timer. | They do not. The library takes 0.8 ms of its main thread for a call, a third of it in the router. |

### What the targets would take

- **A lone put at 1.5 times etcd's rate** is out of reach on a disk while a vote waits for two syncs. Three replicas' syncs alone take 1.8 times as long as etcd's. With the data in memory it needs the whole path to be nearly twice as quick. By the
  trace, turns of half the length would give a sixth, and applying within the turn, which a hung disk forbids, about as much.
- **64 callers** each wait for one put at a time, so their rate is 64 over the wait. Four times etcd's 10,800 a second is a wait of 1.5 ms under load, which is less than a lone put's. This target falls with the first.
- **1,000 callers** at six times etcd's rate would wait 6 ms each. They wait 14, and 9 with the data in memory. So the one disk, which takes all three WALs and stores, is a third of it. The rest is the processor: a put costs the replicas
  56 µs, so 170,000 a second would take ten cores, and that is [the data path's](less-processor.md) miss. We did not trace which thread fills first.
- **A lone lock** is two lone writes, and a paced watch is one.

## A lone keep-alive

It is [a linearizable read](granted-leases.md#keep-alives-that-need-no-commit), and costs the same: the client's round trip, which is all that etcd's leader needs, and then one to a peer. In the trace that added three turns of 50 to 90 µs,
four wake-ups and 0.4 to 0.6 ms. etcd's followers pay the same round trip, and we are about level with those.

Skipping it is unsound. Take a replica that has heard nothing since its last read of a majority, and two runs. In one, the network is merely quiet. In the other it is cut off, and the other two have acknowledged the lease's
revocation and given its lock to someone else. It sees the same in both, so if it answers "alive" in the first, the lock has two holders in the second. etcd's leader tells them apart by its clock, and because revocations pass through it.
We would need a promise from a majority to hold back revocations for some time, so every revocation would wait for a replica that has stopped. And only a caller that renews in a tight loop would gain: a real one renews after a third of the
time to live, and that takes a commit. Not built.
