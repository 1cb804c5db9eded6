# Races in the tests of real processes

**The problem.** `a_retry_is_answered_even_without_a_majority` hung once, on a machine where it had always passed. It appends at a replica, kills the other two, and repeats the append.
A replica that learns of a decision late answers with the outcome that a peer sends. If its peers then die, it never applies what it has acknowledged. We read every test of real processes for such assumptions.

## Making the rare order certain

Each of these was a temporary patch of a few lines.

| fault | result |
|---|---|
| Every store sleeps 60 ms before half of its slots, and every WAL 40 ms before a fifth of its syncs. Load average 100 on 32 cores. | 257 of 257 tests passed. |
| The first replica's store always sleeps 150 ms. | Ten suspects passed, even the test that had hung. |
| **The first replica holds consensus messages for 40 ms, but not outcomes**, in `Replica::handle_message` | That test hung in both of two runs. Three more of the ten suspects failed or hung, and so did one test that reading had missed. |

Our first guess was a slow store. It was wrong: a replica ignores peers' outcomes for a slot that it has already handed to its store. A busy machine alone finds almost nothing, so repeating a test is weak evidence.

## What tests assumed

| assumption | now |
|---|---|
| An acknowledged append is in its replica's store, metrics and snapshots, or survives a stop there. | `Cluster::until_applied` reads at each replica. |
| A killed peer is silent at once. Until it is, a change that the test expects to be refused can be accepted. | `Cluster::until_missed` |
| A process handles SIGTERM as soon as it is spawned. | The harness waits for the handler. |
| `/readyz` stays 200, and its first reason is the final one. It changes after a stall of 120 ms. | Wait for the exact answer. |
| A command succeeds within 2 s, or a read is answered within 1 s. | Only expected failures have a short timeout. A lease's end is compared with the time at which it was seen. |
| A read takes a commit, and so gives the replica time to act. Reads no longer do. | A failed condition takes one. |
| Four clients start within the 5 s for which a frozen waiter keeps its place in a queue. | It is frozen after they have been counted. |
| The first append shows that all founders are ready. | Wait for each. |
| Followers of different tests can share a folder of anchors. With a reused inode, one could adopt another's. | Each has its own. |

The test that reading had missed gives one replica a faulty state machine. A sound replica that was late passed that replica's wrong outcome to its client, just before the fork was found.
Waiting for two equal outcomes would prevent that, but would also stop a lagging replica from answering when only one peer is current. Replicas that compute wrongly are outside the fault model,
so the runbook for a fork now mentions it, and the test accepts either outcome and still checks the log.

**Left as it is.** Tests of locks need real times to live, of 4 to 6 s, and a holder has a margin of a tenth of that. A machine that stalls one process for longer can fail them.

A test of real processes is now ended after eight minutes, not forty. None is retried.
