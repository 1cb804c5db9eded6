# Beside other programs' files, a batch of deletes can get `BUSY` for ever (open)

**How it showed.** Seed 91048094 is stuck before every key is deleted. It ends at the same slot and position at `9ee8435` and at `e5b60d3`, so it is no regression. A lone replica has a disk of 2 MiB, of which another program keeps a fifth.
It holds 16,000 keys of a few bytes, and deletes of absent keys have filled its retained log. That leaves one to three units of room, and little to give back. The seed shows two things.

**The bug.** An append may cost half of the room above one unit. One that costs more waits if it would fit in `RECOVERED_UNITS_MIN`, which upkeep is trusted to give back, and only otherwise gets `DISK_FULL`.
But upkeep cannot give back what other programs hold. So a batch between the two sizes gets `BUSY` for as long as the room stays as it is, and nothing tells its client to send a smaller one. In the seed, sixty calls of 2 kB were refused for 105 to 170 s.
Nothing is lost, and smaller batches pass them.

**Test.** `a_batch_of_deletes_that_other_files_leave_no_room_for_is_told_so` is expected to fail, and fails at `9ee8435` too.

**Not fixed.** With `RECOVERED_UNITS_MIN` at 0 the test passes, but a flood of deletes would then get `DISK_FULL` where it need only wait. Doing that only beside other files is no better, since nearly every file system has some.
A replica would have to know that a majority's upkeep has nothing left to free, and the reports of room do not say that.

**Why the seed sticks.** That is the simulator's operator, and would be so without the bug. It sends either one delete or a thousand. A thousand cost about 110 kB, and rightly get `DISK_FULL`. Single ones go through in about 20 ms, but it sends at most
750 of them before its deadline. They also keep the log moving, so it never removes the other files. The first keys that it deletes are mostly in the retained log, so each frees only its place in the index.
With the same history up to the deletes, which begin at 7.2 s and must end by 277 s:

| the operator | every key is deleted |
|---|---|
| as it is | no: 15,617 are left |
| sends the largest batch that the room allows | at 12 s |
| sends batches of 20 | at 98 s |
| removes the other files | at 10 s |
| sends batches of 1, 125 and 1,000 | at 349 s. Those of 125 mostly wait, as above. The room falls to one unit, and deletes stop until it removes some files, as [the limits](../docs/quotas.md#limits) say. |

The simulator is unchanged, so the seed still fails.
