# Catching up without a snapshot

**The problem.** A replica that was away for 15 minutes needs the keyed state: 100 MB in `long-cut.toml`, and up to
8 GB. At 200 Mbit/s the latter takes 320 s at best, and the log lasts 400 s. The usual design sends a snapshot and
then the log since; once the transfer outlasts the log, the receiver needs another snapshot, for ever. Holding the log
back for the receiver cures that, and lets a dead receiver fill the source's disk. And the consensus can resume only
from a slot that is a few seconds old.

**Options**, weighed on paper; only the last was built.

| | why not |
|---|---|
| Copy the source's files, pinned by a lease | No two replicas have the same files, so the source's death wastes everything. The lease is a timer that decides progress. |
| Walk the keys in order, then walk them again for what changed | Any peer can continue, but every round scans the whole index, so the last round is never short. |
| **Send each key's latest entry, in order of position** | chosen |

A position means the same on every replica, and the store already keeps its state in that order
([store-layout.md](store-layout.md)). So the receiver's whole progress is one number. It asks any peer for a range, and
the peer leaves out what has been superseded. Whatever is left out is made good by a later entry that the receiver has
yet to reach, so trimming at the source *helps*. When the receiver reaches a head it holds exactly the state there.
The source keeps nothing between requests, which disposes of dead receivers, and of resuming, without any code.
The backfill of the retained log is the same request with the filter off.

**Deletes are the catch.** A delete is not superseded, yet cannot be kept for ever; a receiver that misses one keeps
a dead key. We thought of ending each catch-up by comparing the sets of live positions, but that comparison takes time
and needs the deletes made meanwhile. Instead deletes outlive the log within a budget: an eighth of the retained log
or a quarter of the thinned segments, whichever is more, so a larger state, which takes longer to copy, keeps more.
Each reply says below which position deletes may be missing, and a receiver that needs them starts from nothing.
It could go on doing so only if, during every copy, more than that budget of *deletes alone* were written and trimmed.

**The request-ID table** is not made of entries. Its rows are stamped with the slot at which they changed, and each
round starts by asking for those changed since the last. A round counts only if they fit one reply (4 MiB), since
then they are of one instant. So a catch-up cannot finish while more than that changes in one round's time: about
4,000 distinct busy clients in half a second. We have not seen that, and left it.

**Sizing requests.** The receiver cannot know how dense a range is, so it sizes each request by the last reply's cost,
in bytes sent or scanned, and keeps 16 under way. With a 2 GB log over 100,000 skewed keys, a catch-up from nothing was
122 MB in 30 round trips, and the backfill 2,034 MB in 243 (`examples/measure.rs`; one run, both ends in one process).
With 8 million keys it was 8,356 MB in 1,001 round trips and 226 s of one busy machine's thread, mostly the source's
lookups; the process, with both stores open, peaked at 318 MB.

**The slowest source set the pace.** Requests first went to three peers in turn. In the lab, on a busy machine, one of
them delivered 0.6 MB/s and the nearest over 4 MB/s; within five seconds every request under way was waiting on the slow
one, and the others sat idle until it timed out. The tests had answered in random order, but all at one speed. Now each
request goes to the source that owes the least, and one that falls behind is asked of a second source too. Neither needs
a clock: lateness is counted in later requests answered.

**A short gap was fetched whole**, until [the tail](skipped-entries.md) replaced that. We had assumed that a catch-up follows a long absence, when most replicas hold the
skipped entries. But after all replicas are killed, those whose checkpoint is a second older than a peer's catch up
too. Until their backfill ended, that second's superseded entries were on one disk only. So a gap of up to 30,000
positions is fetched entry by entry and joins the log, unless it passes 64 MiB or a source lacks part of it. The window
remains for a longer gap, which takes one replica's checkpoint being more than six seconds of peak ahead of all others.

**Resuming.** Every 64 MiB the receiver notes its staged files in the manifest, apart from those that readers see. So
its own restart costs little more than a source's death does.

**What testing found.** At first no wrong answer, but five guards could be removed with every test still passing. Two
concerned rows that take several pages, which the test's table never did; one the freshness of the last round, which
a tiny horizon forced anyway; one passing on a source's forgotten deletes through a second receiver. Those have tests now.

The fifth required a source to have reached the receiver's head. We reasoned that a lagging source merely sends too
much, and removed it. **That was a bug**, found twenty minutes later while writing down what a resumed catch-up must
remember. A receiver that starts from nothing ignores forgotten deletes from before its first head, since it never
gets the keys that they deleted. A lagging source sends just those keys, and they come back to life. It takes one source
that lags by more than another keeps deletes, which the random test never made; a test for exactly that failed at once.
A surviving mutant is a gap in the tests until proved otherwise.

**What the simulator found, and these tests could not.** A source named a head that it had applied but not synced. The
receiver jumped there and let go of the slots; the source crashed back, had to jump too, and the entries between were on
no disk. A source now checkpoints before it names a head. The store's own tests never crashed a *source*, and had no
consensus to forget slots. A source that had stopped applying could also name the same useless head for ever; it is now
passed over.

## In the lab

Both runs were on a 32-core machine that other work had overloaded, with the disks in memory. They show that the
answers are right, and say little about speed.

| | load average | returning replica serves after | backfill |
|---|---|---|---|
| `long-cut.toml` with a 35 s cut and 150 MB retained | 70 | 10.5 s of catch-up (58 s before hedging, at a load of 100) | 168 MB in 7 s |
| `long-cut.toml` in full | 90 to 160; the lab itself ran 1.2 s late at p99 | 217 s, once the load had stopped: **a miss** | 2,004 MB in 53 s, with no load; whole 266 s after its return |

The full run kept every promise over 5.7 million appends, though 202,134 went unanswered; memory peaked at 749 MiB, and
a store with a full log took 2.09 GB. Its state arrived in 39 s, but by then it was stale, and each further catch-up got
0.7 to 1.8 MB/s, less than was being written. A replica that had not been cut off at all fell into the same loop for many
minutes. We believe that the bulk window takes a starved host's delays for a queue and yields, as transfers ran at
38 MB/s once the appends stopped; we did not prove it. **A catch-up converges only if it gets more bandwidth than the
writes take, and nothing guarantees it that.** A floor under the bulk window is the thing to try.
(That guess was half wrong: see [returning-at-peak.md](returning-at-peak.md).)

The first attempt at this run also showed a replica at 947 MiB, over half of it in huge pages. With the allocator's use
of them turned off, memory 15 s into peak load was about 190 MiB instead of 380.
