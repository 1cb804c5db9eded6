# 281: A rollback said that the log was trimmed, while `read` printed the value

**Found by** an independent tester (a model), on real processes. Other keys had overwritten 60 MB, against a log of 128 MB.

**Cause.** `TRIMMED` stands for two things: the log has dropped an entry, or the index has dropped a key's old versions, which happens much sooner. The server's message told them apart. The Rust library threw it away, and printed "the log now begins at" for both.
So `get --at`, `list --at` and `object get --at` made the same false claim.

**Fix.** The library's text, and the comments of all three libraries, name only the first position that is kept for that request. `rollback` says which history is gone, and that `read` may still show the value.
The error cannot carry the server's message, since programs match on its fields.

Rolling back from the retained log would be the better answer. It needs a scan of the log and a plan of any size, and is a feature of its own.

**Test.** `beyond_the_history_a_rollback_takes_whole_requests_from_the_log`. Such a rollback now [succeeds](../large-rollbacks.md).
