# 1071: One writer fills its neighbours' uplinks

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

One writer that offers more than its site's uplink carries fills the neighbours' uplinks too, which can triple every
site's p99. Provide more bandwidth, or slow that writer.

[The attempt to cure it](../one-tenant.md) has the measurements.
