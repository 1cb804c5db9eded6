# 2506: Waiting reads kept their whole messages, unpaid

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** A service without rights took a cut-off replica to 2 GiB with history reads, each in a message of 8 MB.

**Cause.** A decoded field of bytes is a slice of the stream's buffer, and keeps all of it alive. The buffer is charged only until the call has started. Some kinds of call copied their fields, each by hand, and others did not.

**Fix.** Every read of a pipeline but a plain get is encoded and decoded again before it may wait, and is charged its size. So is a rollback, which had the same mistake. That covers fields that are added later too. It also covers a text that is sent twice, long and then short, which keeps the room of the longer. A get only gives up such room, and a keep-alive's path is checked and copied before it waits.

Keeping the buffer's charge with each slice would cost every message an allocation. It would also charge a small read for the appends that came with it.

**Cost.** One more copy of each such read's request. Appends and gets take none.

**Tests.** `a_waiting_read_does_not_keep_its_message` and `a_waiting_rollback_does_not_keep_its_message`. The tester's script now peaks at 126 MiB.
