# 1075: A successor omits what a lagging survivor holds only in its WAL

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

Appends that a far-behind survivor holds only in its WAL are not taken into [a successor](../../docs/backups.md#a-majority-is-lost).

[Succession](../succession.md) has the design.
