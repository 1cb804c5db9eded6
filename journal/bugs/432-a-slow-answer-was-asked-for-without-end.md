# 432: An answer that took over 4 s was asked for without end

**Found by** reading, and then shown on real processes. By reading, release 0.2.0 has it too.

**How it showed.** Behind a link of 200 kB/s, a read of 1 MiB failed with `UNAVAILABLE` after all of the client's 120 s.

**Cause.** Heartbeats wait behind an answer on the same stream. After 4 s without one, the library hung up, connected again and repeated the call.

**Fix**, in all three routers. Each hang-up doubles the wait for the next, up to 128 s, until a connection has gone 4 s without such a silence.

| option, weighed on paper | verdict |
|---|---|
| Count any bytes on the socket as a sign of life | Best, but Python's gRPC gives us no socket. |
| Announce a large answer, or send it in pieces | It changes the protocol, and does not help at a node of 0.2.0. |
| **Double the wait** | Chosen. A handshake's wait already does so. |

**Cost.** The first attempts are wasted, so a call with the default patience of 20 s gets an answer that takes up to 8 s. A slower one needs a second call, or more patience.
After a hang-up, a connection that really dies in its first 4 s is replaced later than before. Calls go to other replicas meanwhile.

Since [437](437-a-large-value-never-crossed-a-thin-link.md) a large answer does come in fragments, so the doubling matters only at a node of 0.2.0, or below 4 kB/s.

**Test.** `an_answer_that_takes_seconds_to_arrive_is_not_asked_for_without_end` fails without the fix in Rust and Go. In Python a first form passed without it, probably because its long round trip
lengthened the wait. The present form had not ended there after 45 s.
