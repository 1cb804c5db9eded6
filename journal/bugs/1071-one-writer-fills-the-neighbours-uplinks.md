# 1071: One writer fills its neighbours' uplinks

**Open.** Found by our own runs and reviews. `scenarios/strain/one-tenant.toml` shows it.

One writer that offers more than its site's uplink carries fills the neighbours' uplinks too, which can triple every
site's p99. Provide more bandwidth, or slow that writer.

The first proposer passes most of that lane on, so every opening waits. [Two attempts to cure it](../one-tenant.md) have the measurements.

**Expected to fail:** `a_writer_that_exceeds_its_sites_uplink_hardly_slows_the_other_sites`, in which their p99 rises from 277 to 760 ms.
