# Two things on disk: a short WAL, and a store that is never waited for

**Problem.** An append must be synced on a majority before it is acknowledged, and a replica must keep
2 GB of log and 8 GB of keys. A slow disk at one replica must cost the others nothing.

**Options**, weighed on paper:

1. *Write each payload once*: the batches as they arrive are the log, with an index by position. Half the
   disk traffic. But the log is then in arrival order, with duplicates and stranded batches in it; a
   backfilled log needs a second format; and trimming has to know about lanes and registers.
2. *A WAL for the consensus, a store for the applied log.* Chosen. Each payload is written twice, 11 MB/s
   at peak. In return the consensus knows nothing of positions and the store nothing of slots, the WAL
   is only a second or two long, so a restart reads almost nothing, and the one sync on an append's path
   is of a small file.

The store is synced in the background. An append is acknowledged when it is *applied*, since by then a
majority's WALs hold it, so the local disk is not on its path at all: with the first proposer's syncs at
300 ms the slowest wait in virtual time rose only from 278 to 292 ms, from losing that one vote.

Batches wait for the next vote and are written with it. That is one sync a slot, 250 a second, instead of
one for each of 1,750 batches.

**Decisions are not written.** After a restart the slots since the store's checkpoint are learned from
peers or, if all restarted, decided again from the registers.

**When may a register go?** A replica that voted may be the only live one that did. So it keeps the
register and the batches until its own store has synced past the slot or, if it is catching up, until a
majority's stores have. If it is the fourth of four while catching up, neither happens, and it holds what
arrives up to 384 MiB, about a minute at peak, then stops voting until its copy is done. We chose that
stall over serving lanes from disk.
