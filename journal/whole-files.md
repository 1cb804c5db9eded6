# Whole files: copy the index, and keep what is sound

**The problem.** An empty replica should fill at half the speed of its link or its disk. It took 163 s for 2.4 GB, and 49 s after [the work on scale](store-at-scale.md). A profile showed why:
the receiver's one thread hashed, sorted and merged every key into a new index, which its peers already had. And one flipped bit cost that whole copy again.

## Options

| | verdict |
|---|---|
| Copy all of one peer's files, as a backup does | On paper. The retained log must then arrive before the state can be used: 2.1 GB in `long-cut`, for a state of 100 MB. Thinned segments are up to half garbage. The source must keep trimmed segments, and so purged values, for a receiver that may be dead. Its death wastes everything. |
| Build the index on more threads | On paper. The store has no threads, so that the simulator can run it. It would also take cores from a replica that is voting. |
| **Copy the index whole, and fetch the entries as before** | Chosen. |

The index names positions, and not offsets, so any peer's index fits any peer's entries. It holds no value, so keeping it for a receiver delays no purge and no trim. Three quarters of the bytes still
come from up to three sources, without garbage, and survive a restart.

We had hoped to delete the copy by entries. But a replica that was only away needs it, and it is what makes a failed source harmless. So this added about 600 lines and removed none.

**One new idea serves both goals.** A catch-up's staged index may now be *ahead* of its segments. Positions that it indexes and no segment covers are *gaps*, whose entries are written and not indexed.
A copied index is one large gap. A damaged store becomes an empty store with its sound files staged, and the damaged segment is a small gap. All that follows is the old catch-up, with its checks:
every reply must be of the history that the staged files name, or they are dropped. The manifest now notes that name, since the tables that hold it may be the damaged file.

| other ways to repair | verdict, on paper |
|---|---|
| Replace a segment while the store goes on | A transaction may need one of its values to apply the next slot, and by then the peers may have dropped that value. |
| Rebuild a damaged index from the segments | **Wrong.** Deletes are forgotten before the puts that they deleted are, so keys would come back to life. We had planned on this until we read `deletes_from` again. |
| Fetch only the damaged tree's keys | The peer's runs are cut at other positions, and stand at another head. So an index file costs the whole index. |
| Verify every file before keeping it | The replica would not vote for as long as that takes, 15 s at 100 million keys. Only the file that was named is read, and the scrub does the rest. |

If the named file turns out sound, the files disagree with each other, and nothing is kept. Otherwise a wrong index would have the same segment fetched for ever.

## Figures

Ten million keys of 24 + 64 bytes on three real replicas, on a busy machine (load 70 to 120 on 32 cores). Each is one run, and only the large differences mean anything.

| | until the replica is current | fetched |
|---|--:|--:|
| Before, on a disk | 58 s | 1.3 GB |
| The index copied, on a disk | 26.5 s | 1.6 GB |
| The index built, in memory | 20.5 s | 1.3 GB |
| The index copied, in memory, without writes | 9.9 and 12.7 s | 1.6 GB |
| A damaged segment, in memory | 1.2 s | 21 MB |

One link then carried 100 to 130 MB/s, and two up to 300. No thread was above 60% of a core.

**What it costs.** The index adds a quarter to the bytes if keys and values are this small, and a few percent with values of 1 KiB. On a link between about 5 and 50 MB/s that is a loss. Below that the copy of the index
is given up within seconds. The store has no clock, so it measures speed against empty requests to the other peers, as it does for pages of rows.

**A wrong guess.** The first rule asked for 8 MiB in every 8 such requests. On real processes it dropped a healthy source after 0.8 s, since a fresh link starts slowly; that run is the third row. The bar now starts at one reply, and rises.
No test had failed, because giving up is always safe. Only the replica's log showed it.
