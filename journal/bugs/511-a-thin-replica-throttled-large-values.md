# One replica on thin links held a sound majority's large values to 2 MB/s

**Found by** an independent tester (a model), on seven real processes.

**How it showed.** After one burst, each large value waited 500 ms before it entered the lane, for good. Appends queued for seconds, and failed.

**Cause.** A large value waits for slow peers for half of the time that the majority took. That time was noted only once the value was first in the queue, so it included the waits of all before it, and grew with each value.

**Fix.** Every waiting value is timed when the majority has been sent it, wherever it stands (`ahead/outgoing.rs`).

**What it costs.** A slow peer gets fewer pieces ahead of the lane, and so more whole batches.

**Test.** `the_waits_for_a_minority_do_not_add_up_along_the_queue` failed before.
