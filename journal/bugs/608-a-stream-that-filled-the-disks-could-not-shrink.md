# 608: A stream that had filled the disks could not be shrunk

**Found by** an independent tester (a model), on three replicas with disks of 256 MB. 0.2.0 has it too.

**How it showed.** A stream with a limit of 400 MB had made the disks low. Deleting its keys freed nothing, and lowering its
limit got `DISK_FULL`, even for root. Only ending the stream worked.

**Cause.** Every request that set a retention was priced like one that stores a value.

**Fix.** `screen.rs` prices it like a delete if the stream exists and its bytes do not rise. That holds for whoever may change
the stream, as it does for ending one. The rules of the state machine are the same.

**Cost.** One lookup in memory for such a request. A replica that has yet to apply the stream's creation still refuses.

**Test.** `shrinking_a_stream_needs_no_more_space_than_a_delete` failed before the fix.
