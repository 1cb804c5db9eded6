# Playing the service under seeded faults

**The problem.** No seed ran the timing of leases, etcd's locks, uploads or the planning of rollbacks. Their bugs have been races between a call that was given up and its successor.
Tests of real processes meet a handful of those orders, and each takes seconds.

| option | verdict |
|---|---|
| Rewrite each as a state machine, and add it to [the simulator](simulator.md) | Rejected. It rewrites 1,300 lines that work, and a sequence of conditional transactions reads far better as `async` code. Every seed's history would change too. |
| Make uploads and locks commands of the state machine | Rejected. It changes the log's rules, and the old code would have to stay for clusters at version 3. |
| **Run the `async` code as it is, on tokio's paused clock, above a stand-in for consensus** | Chosen. The service already reaches the outside only through `Role` and the store's `Disk`. |

**What runs.** Three nodes, each with the shipped `Service`, etcd's methods down to their gRPC framing, the lease timers and a real store on a simulated disk. One log puts their commands in order.
It delays them, cuts nodes off for up to 15 s, stalls their stores, answers "busy" or "unknown", and commits or loses what a crashed node had under way. Clients give up after 1 ms to 20 s and go elsewhere, and half of the nodes that they leave do not notice.
Each of `leases.rs`, `locks.rs`, `uploads.rs` and `rollbacks.rs` in `testing/service-sim` begins with the promises that it checks against that log.

The product changed in three places. `Timers` moved to `core/replica`, and takes its random number as an argument. The loop around it moved from the server to the service, behind the trait `Proposer`. That loop and an upload's claim now read tokio's clock.

**Result.** A seed plays 90 s in about 0.2 s of processor. The first 1,000 seeds found **no bug**. [The release's runs](runs-for-0.4.0.md) have more. CI plays 300.

## Would it notice a bug?

We broke one rule at a time, and counted the seeds that failed.

| the broken rule | seeds that failed |
|---|--:|
| `Unlock` deletes the key however it has been written since | 24 of 300 |
| `Lock` writes the key unconditionally | 20 of 300 |
| A `Lock` that was given up keeps its key | 5 of 300 |
| `Lock` succeeds although another call wrote the key last | **none of 300** |
| Leases run 5% fast | 86 of 100 |
| A keep-alive skips its commit although a barrier has followed the last (broken in the stand-in's copy of that rule) | 15 of 100 |
| A step without a barrier may start a new lease's timer | **none of 100** |
| Chunks are written without their condition | 236 of 300 |
| The publication has no request ID | 16 of 100 |
| The publication does not compare the seal | 3 of 100 |
| An attempt that ends deletes the chunks although another has taken over | **none of 300** |
| A rollback does not look for later writes | 100 of 100 |
| A rollback leaves an object's chunks out | 75 of 100 |
| A rollback deletes no key | 99 of 100 |

The first and the eighth at first passed 100 seeds. Our clients had repeated `Unlock` until it succeeded, so none locked again while a delete was still on its way. And nothing looked for chunks that outlived their claim.

We explain the three survivors by reading alone. A granted lease has a second guard, its provisional timer. The lock's needs two live calls for one key, and the stand-in's lock calls always notice that their client has left.
The upload's only makes an upload fail with `CONDITION_FAILED`, which the model always allows.

## What it does not play

- **A seed is not an exact replay.** It fixes the faults and the clients' choices, but not the service's own random IDs, `select!`, or when the thread that reads the store returns. A failure may take a few runs to show again.
- `ReplicaRole` itself, rights, quotas and followers. Every caller is root, and the stand-in has its own 30 lines in place of the role's screening.
- Elections, which share their queue with locks. Leases with tokens, which share their timers with granted ones.
- The log's time, so an upload's refusal of a late claim never applies. Wrong clocks.
- **Followers' proofs of their connections, their doubt after a move, and succession.** Those wait for sockets in `node/follower-node`, and have no trait like `Role` to stand in for. Only tests of real processes and the independent check reach them.
