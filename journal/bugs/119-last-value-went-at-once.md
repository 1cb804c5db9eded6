# 119: A key lost its last value at once after a large delete

**Found by** an independent tester (a model), in the data model.

**How it showed.** A flag was overwritten just after others had deleted more than an eighth of `retained_bytes`. Its old value
was gone within seconds, though nothing was replaced after it, so it could not be rolled back.

**Cause.** Replaced bytes were counted in stretches of whole checkpoints, and the compaction point went to the end of the
stretch that crossed the limit. So a value paid for what was replaced *before* it, in its checkpoint or its stretch.

**Fix.** Keeping the crossing stretch would have been one line. But one checkpoint can delete gigabytes, whose space would then
not come back. So bytes are now counted by request. Small requests share a stretch of under an eighth of the window, which goes
only once the later ones have filled the window. A larger request is a stretch of its own, and goes once it and the later ones
have.

The bitmaps of live entries begin a generation wherever the compaction point may stop. They now end at the last replacing
request too, or each checkpoint would have made a new one.

**Cost.** Up to an eighth more history, 31 MB by default. Applying notes 16 bytes for each request that replaces something,
until the next checkpoint. The manifest keeps its format.

**Test.** `an_old_value_stays_until_later_requests_have_replaced_the_whole_window` failed before.

A first version ended a small stretch at its last request, and not at its checkpoint. That changed the recorded bytes of cluster
version 2, so it was undone.

**The simulator.** With this change and those for 103 and 116, seed 8045 takes another course from its second second on, and was then
"stuck before every key is deleted". Other programs held a fifth of each disk of 512 KiB, and left 33 KB above the threshold for
deletes. Deleting one of its keys of 4 KB costs about 17 KB in each of three lanes. That is [a documented
limit](../../docs/operations.md#limits-of-full-disks), at which an operator must remove those files, but the simulated one did so only below two
units. It now also does so when one delete does not fit. That excuses more than before, though only beside other programs' files.
A second reader found that this went beyond the documented limit. The rule was narrowed, and the stall is [605](605-a-delete-that-fits-waits.md).
Before that, 1 of 60 other histories of the same plan was stuck in that phase with these changes, and none without them.
