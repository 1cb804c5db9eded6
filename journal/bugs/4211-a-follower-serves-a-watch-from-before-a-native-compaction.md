# 4211: Just after a native compaction, a follower serves a watch from before it

**Open**, also in 0.4.0. **Found by** an independent tester (a model), who tried to break the proxy's fixes. It was found too late for an expected failure.

The watch gets its events where it should get `COMPACTED`, so nothing is lost. By reading, a follower waits for its copy after a compaction through etcd's API, and not after a native one. The test in `service/watches.rs` waits that window out since it also runs behind a follower, which makes it weaker for replicas too.
