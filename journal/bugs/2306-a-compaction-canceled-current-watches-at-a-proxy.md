# 2306: A compaction canceled current watches at a proxy

**Fixed.** Found by an independent tester (a model).

**How it showed.** At a proxy 40 ms from its source, a compaction at the present revision canceled a current watch with `prev_kv`,
without its last event.

**Cause.** The previous value was read at the event's revision less one, which the compaction had just forbidden. A replica looks
it up by position.

**Fix.** The proxy does too. One query has only one position, so a batch's keys are all read as of just before its first change. A
key that the batch writes twice has its previous value in the batch. Sending the event without `prev_kv`, as etcd may, was
rejected: Kubernetes takes that for an error.

**Cost.** None.

**Test.** `previous_values_are_a_replicas_while_writes_overlap_and_are_compacted_at_once`.
