# W6: A Python lock had two holders

**How it showed.** On Python 3.11, blocks that used `asyncio.wait_for` ran on after their lock was lost, in 12 of 36 processes.

**Cause.** The lock cancelled its block once. `wait_for` swallows a cancellation that comes just as its task ends.

**Fix.** The block is cancelled again every TTL / 200 until it ends. The extra cancellations are taken back on leaving, so the task goes on as after a timeout.

**Test.** `test_a_lost_lock_ends_a_block_that_swallows_cancellations`.

**Cost.** Clean-up that waits inside the block is interrupted too.

**Attacked.** A `TaskGroup` passes on only its owner's first cancellation, so a task in one that swallowed it kept the block, and its work, going. Those tasks are now cancelled again too, which
needs a private field of the group (`test_a_lost_lock_ends_the_task_groups_of_its_block`). Other tasks that the block has started, and groups within those, are the holder's to stop.
