# 402: One unread stream froze its connection

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** A client created 20,000 watches before it read an answer, and its connection fell silent. An upload
delayed its own client's reads by seconds, and never ended while commits took a second.

**Cause.** The port takes every request body from HTTP/2 at once, so that it can charge for it. Hyper returns a stream's window
as its bytes are taken, so the only brake was to stop polling the connection, with all its streams in both directions.

**Fix.** The port drives `h2` itself. It still takes and charges the bytes at once, and returns their window only as the handler
reads them. Small frames are joined while they wait.

| option, weighed on paper | verdict |
|---|---|
| Leave a slow stream's bytes with HTTP/2 | They cannot be charged there, and one byte can keep a whole read buffer alive. |
| Hold back `WINDOW_UPDATE` frames at the socket | It needs a second parser, and Hyper hides the streams' IDs. |
| Keep the window of 8 MiB | 32 uploads would fill the port's memory, and lose their connections. |
| One small window | It is slow across regions. |
| **2 MiB, halved for each 4 MiB that wait on the connection** | Chosen. Only connections that speak gRPC get a smaller one, since other clients may race with the change. |

**Cost.** One stream can send at most 2 MiB in a round trip, where it had 8: 10 MB/s at 200 ms. That is computed. No speed was measured.

**Limits.** Several stuck streams shrink the window of the others on their connection. At 64 MiB waiting, all of its request
bodies wait, though responses and pings go on. Without gRPC that takes 32 stuck streams.

**Tests.** `a_stream_whose_requests_wait_does_not_hold_up_the_other_calls_of_its_connection` failed before.
`many_streams_whose_requests_wait_neither_hold_up_their_connection_nor_lose_it` failed before too. Both of the tester's
scripts pass.
