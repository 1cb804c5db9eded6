# 4211: Just after a native compaction, a follower serves a watch from before it

**Fixed.** Release 0.4.0 has it too. **Found by** an independent tester (a model), who tried to break the proxy's fixes.

**How it showed.** The watch got its events where it should have got `COMPACTED`, so nothing was lost.

**Cause.** A compaction has no position to wait for. Only etcd's API waited for the node's own store, by polling.

**Fix.** That wait has moved into the service, for every API, and is a barrier. A native compaction through a follower takes one more round trip to a majority.

**Test.** The test of watches in `service/watches.rs` no longer waits that window out, and runs behind a follower too.
