# 447: SIGTERM made a follower abort during a snapshot

**Found by** an independent tester (a model), on the libraries and followers, with real processes. Release 0.2.0 has it too.

**How it showed.** Five of 126 stops ended with a panic and SIGABRT. Nothing was lost.

**Cause.** A task came back from a blocking call after the runtime had shut down, and set a timer. Tokio panics at that.

**Fix.** All blocking calls in the follower's tasks go through `process::blocking`, which yields afterwards. A task ends at that point if its runtime has gone. The replica makes such calls only outside tasks.

**Cost.** None.

**Test.** `a_task_that_blocks_while_its_runtime_shuts_down_ends_without_a_panic`, which was not run without the fix. The tester's script now has 119 clean stops of 119.
