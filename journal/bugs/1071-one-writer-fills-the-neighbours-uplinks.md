# 1071: One writer fills its neighbours' uplinks

**Open.** Found by our own runs and reviews. There is no test that is expected to fail. `scenarios/strain/one-tenant.toml` shows it.

One writer that offers more than its site's uplink carries fills the neighbours' uplinks too, which can triple every
site's p99. Provide more bandwidth, or slow that writer.

The first proposer passes most of that lane on, so every opening waits. [Two attempts to cure it](../one-tenant.md) have the measurements.
