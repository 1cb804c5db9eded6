# 1074: A successor cannot tell whose backup a single file is

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

`restore --succeed` cannot tell whose backup a single file is. Another cluster's file would found the successor, and followers
would take its data. An archive names its cluster.

[Succession](../succession.md) has the design.
