# 986: Appends failed while two successors ran

**Found by** a tester (a model), in [the independent check](../independent-check-mirrors-and-succession.md). It is open.

**How it showed.** A second successor was founded at other addresses while the first still ran, and a Go client knew both. Fourteen of its appends failed with `FUTURE_POSITION`: "the request ID
was born at a position that this log has not reached". None was written, and the client then carried on.

**Cause**, inferred. The client took its identity's position from a heartbeat of the later successor, and sent the appends to the earlier one. Only an answer raises a session.

**Fix.** None yet. It takes a false `--old-cluster-stopped`. There is no test.
