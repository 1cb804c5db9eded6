# Writing each payload once: not built

**The problem.** A replica writes 2.2 bytes for each byte of payload: once to the WAL, with its vote, and once to the store's log, at a checkpoint. The target is 1.3.
At 150,000 appends of 1 KiB a second that is 340 MB/s against 200. In processor time the second write costs about 2.3 µs an append on a busy machine: 1.7 in the checkpoint, and 0.6 to copy
and checksum the frame. [The WAL and the store](wal-and-store.md) says why they are apart.

All options were weighed on paper.

| | bytes for a byte | verdict |
|---|--:|---|
| The store's frames point into the WAL's segments, which are kept | 1.2 | The only one that meets the target everywhere. See below. |
| Share the blocks, with `FICLONERANGE` | 1.2 for values over 64 KiB | It needs XFS or Btrfs, and values that are aligned to 4 KiB in both files. Values of 1 KiB gain nothing. |
| Leave out of a checkpoint what is already overwritten | 1.1 to 2.2 | The log must keep every entry for subscribers. |
| Checkpoint only as the log is trimmed, and keep the retained log in the WAL | 1.1, and the live bytes | A start would apply 2 GB again, and a subscriber's read would need the results of old commands. |
| Sync payloads at only a majority | 1.8 | The others could not vote for the cut, so one slow replica would slow every append. |
| Compress the log | by the data | The scenarios' payloads are random. |

**What pointers would cost.**

- The WAL has batches in order of arrival, with retries, refused appends and undecided batches among them. So a subscriber's read is no longer sequential, and `retained_bytes` no longer bounds the disk:
  a tenant's refused appends would be kept as long as their neighbours.
- A purge would have to rewrite batches, whose bytes the consensus hashes.
- Either folder can be lost or damaged alone today. A damaged WAL would then cost the store too, and the anchor's rules assume that it does not.
- Transfers and backups would have to assemble frames, and the disk budget would have to count the WAL as retained.
- It is a new store format, and so a new cluster version.

**Verdict.** A disk that syncs 200 MB/s at low latency writes 340 as a rule, and the checkpoint has its own thread, so an append does not wait for the second write. Build pointers when a real disk's bandwidth is shown to be the limit.
Then begin with values of 16 KiB or more, for which the extra read is cheap and the WAL's garbage can be counted.
