# 1070: A lagging replica's subscribers get almost nothing on thin links

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

A lagging replica gets the newest batches first, so on thin links its subscribers get almost nothing until it is current.
[Fetching in the log's order](../lagger-stream.md) is not finished.

[The attempt to cure it](../lagger-stream.md) has the measurements.
