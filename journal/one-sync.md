# One sync for a small group

**Problem.** A group of WAL records took two syncs of a growing file, 371 µs on the test machine's disk, where one sync of a file that does not grow takes 135. The second sync writes the mark, without which
[damage to the last group passes for a torn write](bugs/l3-damage-passed-for-a-torn-tail.md), and a vote is forgotten.

| option | verdict |
|---|---|
| Sync the mark together with the group | A disk may keep the mark and tear the group. That would look like damage, and one power loss could take the votes of a majority. |
| Call a broken group torn only if a whole sector of it is blank, as etcd does | Catches flipped bits. But a lost write leaves blank sectors, and we have seen Linux do that to recent data, after a failed sync. |
| A sector of parity | Covers one sector, and no more. |
| Let the next group's sync carry the mark, and answer then | Halves the syncs under load, and a lone append still waits for two. |
| **Write a small group twice, and sync once** | Chosen. The second copy lies at the head of the segment, beside the marks, whose page each sync writes anyway. |

A torn write breaks both copies or leaves one whole, and either is right. Damage to one copy is repaired from the other. So a loss now takes damage to both, and a power loss before the next sync or the kernel's write-back has carried the mark.
Two syncs would have noticed that case. Groups over 8 KB still take two, since a second copy of those would raise the bytes written by half.

Small groups are written over *filler*, which is synced 256 KiB at a time, so their syncs change no metadata.

| for that | verdict |
|---|---|
| `fallocate` | The extents are unwritten, so each sync still goes through the journal. It is also how a failed sync came to hide later writes. |
| Use old segments again | No extra writes. But old values would stay on the disk, where a purge must remove them. |
| Filler of zeros | An empty record of one number in four billion has a checksum of zero, and would be read from it. So the filler is 0xff. |

`a_group_that_took_one_sync_outlasts_a_power_loss_and_then_the_loss_of_any_sector_or_of_the_tail` fails if recovery ignores the spares. The tests of crashes and refusals now run on both layouts.

**What the filler broke.** A start cuts it off, and so finds 256 KiB on a disk that another program has filled. Two tests of full disks rested on there being none, and one of them led to [a real gap](bugs/a-first-subscriber-got-nothing.md).
In the other, a replica's second copy of the state never ended. We suppose that its sources had used that room to commit a slot, and then had none to checkpoint it; that was not traced. A graceful stop now cuts the filler.

**What the speed broke.** A test's 300 puts of 16 KiB now fit between two checkpoints, and so became one segment that could not be trimmed. A replica now also checkpoints once a segment's worth is unwritten.

## Larger spares where a majority is near

With 64 callers in one room most groups have 8 to 60 KB, and so took two syncs of a growing file. Three threads wrote in each of these ways in turn, 300 times, on one disk. The figure is the median time until the second had ended, in two runs on two machines.

| a group of 32 KB | µs |
|---|--:|
| Two syncs of a growing file, as before | 822, 782 |
| Two syncs over filler | 653, 585 |
| One sync of a growing file, with a spare | 711, 551 |
| **One sync over filler, with a spare** | 454, 423 |
| One sync after `fallocate`, with no second copy, as etcd does | 517, 449 |

With spares of 128 KB alone, 64 callers went from 13,400 to 15,000 puts a second, and on a busy machine from 15,400 to 18,300. Letting 1 or 16 slots be open before sends are spaced, in place of 2, changed nothing.

The price is that such a group is written three times, so a byte of payload costs about 4.2 bytes in place of 2.2. Across regions the second sync is a thousandth of the wait. So only a replica whose round trip to a majority
is under 5 ms starts segments of version 4, whose spares hold 64 KB. At that size the extra writes take a disk of 125 MB/s about as long as the sync that they save. If the disk saturates, groups outgrow the spares and are written once again.

The first 1.5 KB of both spares now lie in the head's page, which saves a small group one write request in every second sync. That gained 38 µs in one run and 4 in the other.
