# 221: Python's `subscribe()` missed an append that was made after it had returned

**Found by** an independent tester (a model): 9 times in 10, at a round trip of 100 ms.

**The cause.** It began after the next pulse's position ([W11](w11-subscribe-and-sigchld.md)), and another client could append before that was sent.

| option | verdict |
|---|---|
| Wait for the pulse | Exact, and chosen for the blocking client, which waits up to 2 s. With asyncio the call is no coroutine, and programs rely on that. |
| Begin at the last pulse | That can be 30 s old, and a new client has had none. |
| Begin at a time of day | Rejected. It would depend on the client's clock. |
| **Ask where the node has stood** | Chosen otherwise. A node keeps up to 512 of its recent positions, the sparser the older. A query fetches them with their ages, and the library takes the last that is older than the call. |

**The cost.** With asyncio a subscription can now begin early, by about a round trip plus a quarter of the time until the answer, and by more at a
node that lags. It never repeats what its own client has seen. Each such subscription makes one stale query, and each advance of a node's position
reads the clock. Neither was timed.

**What is left.** A node of release 0.2.0 does not say where it has stood, so the next pulse counts there as before.
A node that had no log at the time of the call is the subject of [252](252-python-replayed-the-whole-log.md).

**Test.** `a_far_python_subscriber_gets_what_is_appended_once_it_has_subscribed`, which fails against the binary of release 0.2.0.
