# 2304: A proxy with a late clock skipped the entries since a time

**Fixed.** Found by an independent tester (a model).

**How it showed.** A subscription `from_time` at a proxy whose clock was 10 s behind began at the end of the log.

**Cause.** A time counts as future if neither the node's log nor its clock has reached it. A proxy's log has only the rights, so
its clock alone decided.

**Fix.** The proxy opens the same subscription at its source and sees where that begins, as it already did for a revision. A
`Read` would not do: it refuses a future time with a plain `INVALID`.

**Cost.** A subscription from a future time now needs a source.

**Test.** `a_proxy_whose_clock_is_behind_begins_at_a_time_as_a_replica_does`.
