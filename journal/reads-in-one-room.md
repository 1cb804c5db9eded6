# Reads in one room

**Problem.** With three replicas on one machine, 64 callers' stale gets were slower than etcd's, and each cost the servers 60 µs. A get that finds its bytes in memory takes a few. The rest was the way
to a blocking thread and back, with a task, a semaphore and a timer on each leg.

## Gets are answered in place

A service thread must never wait for the disk, or one hung read would stop the port's pulses and every other caller.

| option | verdict |
|---|---|
| Read in place, always | Three times the rate in a trial, and a hung disk hangs the port. |
| Only keys in the store's memory | That is the last few megabytes, so most gets would miss. |
| A cache of values | It would hold what the page cache has already. |
| **Try in place with `preadv2(RWF_NOWAIT)`, and give up on a miss** | Chosen. A miss costs one system call more. |

The read also gives up if applying holds the store's lock for a millisecond, since that may be waiting for the disk. Files are opened with `O_NOATIME`, because the update of an access time can wait for
the file system's journal. A file system that refuses the flag, such as FUSE, gets the old way for every read of a file. Gets, reads of up to 16 entries and transactions that read up to 16 single keys are tried so.

## What else it took

All figures are from a busy machine, and mostly from one alternated run of a second or two each. They are our rate over etcd's, and vary by a third between runs. `cargo xtask versus` repeats them.

| after | stale get, 1,000 callers | linearizable get, 1 | 64 | 1,000 | list | Python get, 64 |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.1.0 | 1.46 | 0.12 | 0.20 | 1.00 | 0.77 | 0.26 |
| Probes, gets in place, and no pause between barriers | 2.2 to 3.0 | 0.8 to 1.1 | 1.5 to 2.0 | 2.5 to 2.7 | 1.0 to 1.2 | 0.78 |
| Probes without a tick, and sent from the service's thread | | 1.37 | 1.49 | 2.60 | | |
| One task for a message's reads, and the changes to the clients | 4.1 to 4.4 | 1.0 to 1.3 | 1.7 to 2.0 | 2.6 to 3.4 | 1.5 to 1.6 | 1.1 to 2.6 |

The last row ran under the heaviest outside load, which favours whoever needs less processor time. Nothing in it touched listings, so their rise shows how much that flatters.

- **The service paused 1 ms between barriers.** Now two may be under way, and the next leaves when one returns. Only across a long link do reads gather for the millisecond.
- **Each probe and each answer caused a full tick** of agreement and the strategy. They need none. With that and the saved wake-up of the replica's thread, a lone read's median wait fell from level with etcd's to three quarters of it.
- **The Go client used 71% of all processor time** at 1,000 stale gets. Each call made a context with a timer, and took the router's lock only to read the session's position. Both are gone. What is left is mostly Go's
  scheduler, and the lock of a context that all callers share.
- **The Python client sent one call in each message**: 12,531 messages for 12,800 gets by 64 callers. The replica answered each read in a message of its own, each answer woke one caller, and its next call left alone. Puts never showed that, since a
  slot answers many at once. Calls now gather while a message is being written, which alone took a get from 404 µs of the client's time to 215. The replica also gives the waiting reads of one message one task, so their answers leave together.

**Listings are not twice etcd's.** Ten pages of 1 MiB follow each other, and the client can ask for one only when it has decoded the last. So the replica's time and the client's add up, to 45 ms. Both are spread over copies, fresh pages of memory and wake-ups.
Reading the next page ahead would hide part of the replica's share. It was not built, since it keeps a megabyte for each listing and must judge the rights again.

## Callers that share a context

Go's `select` locks each of its channels. A thousand callers with one context, as under an `errgroup`, all locked its `Done` channel twice for each call, and `select` had a third of the client's profile. etcd's client derives a context for each call, and never met this.

| option | stale gets a second, by 1,000 | wait of 1,000 watchers | verdict |
|---|--:|--:|---|
| Before | 378,000 | 9.7 ms | |
| The comparison gives each caller a context | 654,000 | 4.5 ms | It changes the workload, and helps no user. |
| **The client keeps children of a context that it meets again** | 597,000 | 4.6 ms | Chosen. A context that is used once costs nothing more. |
| etcd, in the same three runs | 165,000 to 173,000 | 4.3 to 4.9 ms | |

These are medians of three turns on a busy machine, at real-time priority.

## Short ranges, and the log's tail

A watch's new entries and a lock's queue still went to a blocking thread and back. Now up to 16 new entries, and the first 16 keys of a range that is not counted, are read in place.
With [the engine's changes](a-lone-put.md), a lone watcher's wait went from 3.3 ms to 2.6 on a busy machine, where etcd had 2.5 to 3.0. The two were not timed alone.

## The service threads at the brief's load

On `steady` they took a third of a replica's processor, with over 4,000 wake-ups a second. 43% of that is the kernel's, and the profile of the rest is flat. A replica sends about twice as many pulses as answers. Fewer pulses would slow a client's failover.

| option | service threads, busy machine | verdict |
|---|---|---|
| Four workers, as before | 0.33 cores | |
| Two workers | 0.31 | No gain. |
| One worker | 0.24, and a third of the wake-ups | Not taken. One slow poll would hold up every caller's pulses, and no caller may take more than half of the threads. |
| Pulses at multiples of 10 ms | No change in processor time that we could measure. About 30% fewer sleeps in two starved runs. | Kept, since it is three lines. No pulse comes later than before. |
| Reads of up to 16 entries in place | Not measured alone | Kept. It saves three hand-offs for a fifth of the reads. |
| A connection that wakes itself is polled again at once, so that the runtime wakes no idle worker | No fewer sleeps in two starved runs | Removed. It is in `98cc54c5`. |

With all of this, one starved run still had them at 0.18 of a replica's 0.48 cores, so their share has not fallen.

We had guessed that the pulses' timers caused most wake-ups. Idle workers that wake each other cause more. The way to the single worker's figure is to run light connections on one thread and move heavy ones to a pool, which is not built.
