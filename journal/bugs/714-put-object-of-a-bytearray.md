# 714: Python's `put_object` of a `bytearray` said "unavailable" after 30 s

**Found by** an independent tester (a model).

**The cause.** The protobuf library takes only `bytes`. Its `TypeError` ended the task that sends, whose result nobody read, so the call waited
until the transfer counted as stalled.

**The fix.** Anything like bytes is copied first, which also keeps a caller's later change out of a retry. Anything else raises `TypeError` at once.
And any other failure of the sending task now ends the call and is raised. The cost is one copy of data that is not `bytes`.

**Test.** `test_an_object_can_be_anything_like_bytes`. Without the fix, its suite had not ended after 70 s.
