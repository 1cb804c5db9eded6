# 4443: Through a follower of another prefix, `stream set` waited in a replica that was cut off

**Fixed.** **Found by** an independent tester (a model).

The follower refused the read that should have found the cut, and forwarded the write, which landed after a later one. The command now begins with a write that cannot take effect, and at version 4 reads a key that every node keeps. [4043](4043-a-late-grant-or-stream-setting.md) has the design, the cost and the tests.
