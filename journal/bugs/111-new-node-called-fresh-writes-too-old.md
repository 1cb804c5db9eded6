# 111: A new node called fresh writes too old

**Found by** an independent tester (a model). One write reached a new follower, or a rejoined replica, before it knew the log's position. For the next 10 s that node, although ready,
answered every write without an ID with `ID_TOO_OLD`, and a lease that was kept alive there expired.

**Cause.** The node made its own identity at position 0, below the watermark, and kept it for 10 s whatever it was told.

**Fix**, in `appends/ids.rs`, for every request that gets the node's ID: etcd's, curl's, rollbacks and joined keep-alives.

- An identity is replaced once the node begins to serve, or the position has moved by 25,000. That covers a lagger too.
- One that is refused all the same is dropped, and the next is born at the refusal's position. The caller never saw the ID, and nothing was written, so it gets `BUSY`. etcd's API tries again by itself.
- It is not replaced while the position stands still, which had helped to [fill the table](110-quiet-log-refuses-renewals.md).

Submitting the request again inside the node would spare curl that `BUSY`, but needs a copy of each request for as long as it is under way. Replacing the identity until one request has succeeded
would make hundreds of identities in each round trip on a busy log. Neither was built.

**Cost.** At 50,000 appends a second, two identities a second for each node that takes writes without IDs. No format changes.

**In the libraries**, an ordered stream that had been idle while 50,000 other clients came got `ID_TOO_OLD`. It now draws a new identity after 60 s or 25,000 positions without an append, if its
last append has its outcome, so that no order is at stake. A client's own identity has the same rule. Rust knows the outcome only if the caller has awaited it. The position is that of the last
heartbeat, so 50,000 clients that come between two probes of an idle client can still cause one refusal. `appends_uploads_and_an_ordered_stream_go_on_after_a_crowd_of_other_clients` failed for the
stream in all three languages.

**Tests.** Three, in `ids.rs`. They test a part that did not exist before.
