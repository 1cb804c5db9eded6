# Beside other programs' files, a batch of deletes got `BUSY` for ever

**How it showed.** Seed 91048094 is stuck before every key is deleted. It ends at the same slot and position at `9ee8435` and at `e5b60d3`, so it is no regression. A lone replica has a disk of 2 MiB, of which another program keeps a fifth.
It holds 16,000 keys of a few bytes, and deletes of absent keys have filled its retained log. That leaves one to three units of room, and little to give back. The seed shows two things.

**The bug.** An append may cost half of the room above one unit. One that cost more waited if it would fit in `RECOVERED_UNITS_MIN`, which upkeep was trusted to give back, and only otherwise got `DISK_FULL`.
But upkeep cannot give back what other programs hold. So a batch between the two sizes got `BUSY` for as long as the room stayed as it was, and nothing told its client to send a smaller one. In the seed, sixty calls of 2 kB were refused for 105 to 170 s.
Nothing was lost, and smaller batches passed them.

**Fix.** That trust runs out. A replica remembers the highest price that a majority's reports have allowed in the last 20 to 40 s, and a batch that costs more gets `DISK_FULL`. The time decides only the advice. Both answers are given before the lane,
so "not written" is true, and the batch does not fit the room either way. Twenty seconds are twice what upkeep usually takes, and as long as the client libraries wait. Three things go on waiting:

- a single write or a call on a lease, since it cannot be split, and a renewal that is refused for good ends its lock;
- any batch while the majority has had under one unit all along, since no smaller one would pass;
- any batch for 20 s after a start, or after a time without current reports.

**Tests.** `a_batch_of_deletes_that_other_files_leave_no_room_for_is_told_so` failed before. `only_a_batch_stops_waiting_for_maintenance_and_only_once_it_has_long_had_no_room` guards the three.

**Cost.** If a majority has under four units of room, and its upkeep is so slow or stalled that it makes no room for a batch in 20 s, that batch can get `DISK_FULL` although a longer wait would have done.

**Rejected.** `RECOVERED_UNITS_MIN` at 0, since a flood of deletes would get `DISK_FULL` at once. Doing that only beside other files is no better, since nearly every file system has some.

**Attacked.** The first test fails with the new rule switched off. We played 24 worlds of one, three and seven replicas with and without the rule. A client deleted all keys in batches, beside floods of single deletes, stores that stalled for 60 s,
and other files that left 2 or 3.5 units. No batch that got `DISK_FULL` was ever written. Without other files none got it, even in the stall. Once those were removed, batches of the same size deleted all keys within 3 s, and values went in again.
In two worlds, halving a refused batch deleted every key, where `BUSY` had let none go. No world got less far with the rule. In the other ten with such files, even the delete of a single key did not get through until they were removed, which is
[a limit](../../docs/operations.md#limits-of-full-disks) that this leaves. By reading only: the verdict comes before the queue, one that changes while an append queues gives `BUSY`, and one report with room ends the refusals at once. Real processes and followers were not attacked.

**Why the seed sticks.** That is the simulator's operator, and was so without the fix too. It sends either one delete or a thousand. A thousand cost about 110 kB, and rightly get `DISK_FULL`. Single ones go through in about 20 ms, but it sends at most
750 of them before its deadline. They also keep the log moving, so it never removes the other files. The first keys that it deletes are mostly in the retained log, so each frees only its place in the index.
Before the fix, with the same history up to the deletes, which begin at 7.2 s and must end by 277 s:

| the operator | every key is deleted |
|---|---|
| as it is | no: 15,617 are left |
| sends the largest batch that the room allows | at 12 s |
| sends batches of 20 | at 98 s |
| removes the other files | at 10 s |
| sends batches of 1, 125 and 1,000 | at 349 s. Those of 125 mostly wait, as above. The room falls to one unit, and deletes stop until it removes some files, as [the limits](../../docs/operations.md#limits-of-full-disks) say. |

The simulator is unchanged, so the seed still fails.
