# How many connections an idle client keeps

**The problem.** Every client kept a connection to every replica, and a node took 4,096. So seven replicas served 4,096 clients, where we wanted 100,000 that are mostly idle.

| an idle client keeps | what it costs | verdict |
|---|---|---|
| One connection | Any failure costs a handshake: three round trips, 180 ms to a neighbour at 60 ms. | Not built. |
| One or two, and dials all at each call | A writer that renews a lease every 10 s would make five TLS handshakes for each renewal. | Not built. |
| Two | Two failures at once cost a handshake. `a_lone_call_to_a_paused_replica_moves_on_past_a_second_one` allows 440 ms for that, and dialling at the very moment of the call would take 630. | Built, and it failed that test. It differs from the winner only in `IDLE_CONNECTIONS`. |
| **Three** | Three failures at once cost a handshake. | Chosen. |

**That misses the target of one or two,** because the wait under faults matters more. The lab, which needs three sockets for a relayed connection, still cannot play 4,000 clients within 20,000 open files. A writer that knows only its site's follower has one.

**What counts as idle** is a leaky bucket of two calls a second, and no subscription. A client with a subscription keeps all, because its source is chosen by other rules, in three languages.

**A wrong guess.** We first let a review close connections whenever no call was open. The search for the worst minority then found a wait of 6.1 s: the client had just escaped three bad replicas, and
kept exactly those, since they were the nearest. Now only sound replicas count towards the three, and any second attempt puts the review off.

**Herds.** When a replica dies, three sevenths of the idle clients lose a connection. Each replaces it at its own next review, so the handshakes spread over 10 s with no randomness in the router.

## The node

An idle connection takes about 25 KiB of a node's memory, by the growth of a follower's resident set, and is charged 44. The limit now follows the memory limit, so the default is unchanged.
Past the limit a service's clients used to evict each other in turn, each seeing only a closed connection. The newcomer is now refused with the reason, unless an older connection has been silent for 45 s.

**Connecting was the real limit.** On a busy machine one follower took in only about 100 connections a second, and then clients timed out faster than it served them. Two thirds of its time was P-384 arithmetic:
`rcgen::KeyPair::generate()` makes P-384 keys, where we had assumed P-256, and `ring` has no assembly for that curve. New keys are on P-256. The port also no longer signs for a client that has already hung up.
That was only half of it: [the key exchange was on P-384 too](full-size.md#writers).
