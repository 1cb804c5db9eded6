# W1: A broken upload was committed in part

**How it showed.** Clients sent half of a `PUT` over HTTP/2 and closed the connection. Of 80,000 such uploads, 2,472 were committed with half
of their value, at replicas and so at followers, which share the code.

**Cause.** The port reads HTTP/2 bodies ahead into a queue, and each handler runs in a task of its own. When the connection ended, the
queue closed, and a handler that ran before its task was cancelled took that for the end of the body.

**Fix.** The body's end is now an item in the queue. A queue that closes without it gives an error (`port/inbound.rs`). TCP and QUIC
both come through there.

**Tests.** `a_body_whose_connection_ends_first_is_an_error_and_not_a_shorter_body` makes the race happen, and failed before.
`an_upload_that_breaks_off_writes_nothing` breaks uploads in twenty ways at a real replica: HTTP/1 with a length and in chunks, and HTTP/2 and gRPC
by a close, a reset, `GOAWAY`, a protocol error or an early end. It passed before too, and guards what the HTTP library does for us.

**Cost.** None.

**Attacked.** By reading the HTTP libraries at the locked versions: a body ends only with `END_STREAM`, and a reset of any code before that is an error. Nothing was found.
