# 1070: A lagging replica's subscribers get almost nothing on thin links

**Open.** Found by our own runs and reviews.

A lagging replica gets the newest batches first, so on thin links its subscribers get almost nothing until it is current.
[Fetching in the log's order](../lagger-stream.md) is not finished.

[The attempt to cure it](../lagger-stream.md) has the measurements.

**Expected to fail:** `a_lagging_replicas_subscriber_gets_about_as_much_as_its_links_carry`. The links carry over half of the log, and the subscriber gets about 1%, so the test has no ceiling.
