# 401: A watch with previous values never got past a large delete (the server)

**Found by** an independent tester (a model), on real processes of 0.2.0. The node read all previous values of a revision, passed its limit on memory,
and closed the connection. etcd's client resumed there for ever.

**Cause.** A revision's events were built whole, and only then counted or cut into fragments. Server-sent events had no bound either.

**Fix.** Beyond 2 MiB of one revision, previous values are read for each watch as it is sent. With `fragment` they leave as they are read. Without it the response is measured, and waits for a reservation.
Over 128 MiB the watch is cancelled as compacted, which is the error after which etcd's clients read afresh. Over HTTP the subscription ends with `TRIMMED` beyond 32 MiB.

Rejected on paper: several whole responses for one revision, since a client that resumes between them would lose the rest; and events without their previous values, which would be silently wrong.

**Cost.** Such values are read once for each watch, and twice without fragments. It was not timed. etcd sends up to 2 GiB where we cancel.

**Test.** `a_delete_of_huge_values_is_sent_in_fragments_or_else_ends_the_watch`.
