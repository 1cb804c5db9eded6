# 238: `GET /v1/streams` ignored a bookmark of another log

**Found by** an independent tester (a model). Its script was lost, so we reproduced it from its description.

**The cause.** Each route that reads checks its own bookmark, and this one did not. The three routes that look up leases checked its history, but
not its position.

**The fix.** All four check both. That costs a barrier if the node has not reached the position.

**Test.** `every_read_refuses_a_bookmark_of_another_log`, on ten routes. It fails against the binary of release 0.2.0.
