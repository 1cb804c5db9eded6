# The write-ahead log: telling a torn tail from damage

**The problem.** After a crash the last write may be torn, and cutting it off is right: nobody was told about it. But a
broken frame can also be a vote that was synced, sent and later damaged. Cutting that off makes a recorder forget a
promise, and two values can then be decided in one slot. The frame looks the same in both cases. And the log's sync is
on the path of every append, so the evidence may not cost a second sync.

**Options.** These were weighed on paper; only the last was built.

| evidence of a sync | why not |
|---|---|
| None: cut at the first broken frame | silently drops every later vote after one flipped bit |
| A whole frame after the broken one | sectors of one group reach the disk in any order, so a torn write can look like that too; and it says nothing of the last group |
| A seal frame after each sync | must be searched for past a broken length, among bytes that clients chose; goes with the tail if the file is cut short |
| A separate file | needs its own sync, or is as stale as the kernel's write-back |
| **A mark at the head of the segment** | chosen |

The mark holds `end` and `keep_from`. It is written after the sync returns and before `append` does, so a killed
process always leaves it, and the next group's sync carries it to the disk. The price is one 20-byte write, and one
more dirty page in each sync. There are two marks, written in turn, in one sector, so no crash tears them. A broken one is
damage, since it may have been the later. Because the mark names the whole range that must exist, a missing first or middle segment shows too;
the last shows because its predecessor gets a mark that claims records it does not hold.

**What is left.** If the power fails before the last mark is on the disk, and that last group is then damaged as well,
it is cut off as torn. That is an old disk by one group, and peers treat it as one. This lost an append, and
[the mark now has a sync of its own](bugs/l3-damage-passed-for-a-torn-tail.md).

**Starting a segment** costs one extra sync, of the folder, every 16 MiB: about every 3 s at peak, on one replica at a
time. A pool of recycled files would avoid it, at the price of stale frames and a second numbering. We did not think
one sync in many hundreds was worth that, and have not measured it.

**A failed sync** leaves pages that read back well and will never be written. A restart without a reboot would find
those records whole, sync (successfully, with nothing to write) and vote on them. So recovery writes everything beyond
the mark again. The simulated disk behaves this way on purpose.
