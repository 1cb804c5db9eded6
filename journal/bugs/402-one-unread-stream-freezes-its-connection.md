# 402: One unread stream freezes its connection (open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** A client created 20,000 watches before it read an answer, and its connection fell silent. An upload
delayed its own client's reads by seconds, and never ended while commits took a second.

**Cause.** The port takes every request body from HTTP/2 at once, so that it can charge for it. With 1 MiB unread,
`Inbound::drive` stops polling the connection, which stops all its streams in both directions.

**No fix was tried.** The cure is to withhold only that stream's window. But HTTP/2 then holds bytes that it does not report,
so the port's bound on memory needs another design, and there was no time for that.

**Test.** `a_stream_whose_requests_wait_does_not_hold_up_the_other_calls_of_its_connection` is expected to fail: a read gets
no answer while another connection gets 50. The upload has no test of its own.
