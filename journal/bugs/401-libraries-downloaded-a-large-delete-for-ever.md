# 401: The libraries downloaded a large delete for ever

**Found by** an independent tester (a model), on release 0.2.0. This is the libraries' half of the bug.

**How it showed.** An object of 140 MiB was replaced under a watch with previous values. Go and Python gave neither an event
nor an error, and downloaded gigabytes.

**Cause.** A library puts at most 128 MiB of one request together. It took more for a fault of the replica, and asked again.
Rust did not count previous values, so it had no bound.

**Fix.** All three count previous values, and beyond the bound such a watch gets `TRIMMED`, as if those values were gone. Its
`first_position` follows the last entry that came, so it can lie within the request. `INVALID` was rejected, since a watch
that began with a snapshot can recover from `TRIMMED` by itself.

**Cost.** A Rust watch used to get such a request, at any price in memory, and now gets the error. As after any `TRIMMED`, a
library first tries its other connected nodes, at 128 MiB each.

**Test.** `a_watch_ends_at_a_request_whose_previous_values_are_too_large` failed in all three languages before.
