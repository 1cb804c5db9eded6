# What the seeds do not play

## The problem

Most of release 0.3.0's wrong answers came from code that [the simulator](simulator.md) never ran. The plan for 0.4.0 was to move five things into crates without I/O, and to play
them in the seeds against the model. A tester (a model) that wrote none of the product read the tree at `86b7a30c` to see how far that got.

**One of the five is partly there. The other four are not.** No wrong answer is known in any of them. But only tests of real processes reach them, and those meet far fewer orders of events than seeds do.

| what | where it is | without I/O? | in the seeds? | what checks it instead |
|---|---|---|---|---|
| Lease expiry: what an expiry does | `core/state` | Yes | Yes. Clients propose `Expire` and `Tick` at random, and `holders.rs` judges. | |
| Lease expiry: when it is proposed | `node/server/src/expiry`, and `api/service/src/appends/keep_alives.rs` | `Timers` nearly is, but draws its own random numbers. The loop around it and the joining of keep-alives are asynchronous. | **No.** Nor is `Command::Reading` ever proposed. | Unit tests of `Timers` on a made-up clock. In [the check](../audit/README.md), no lease may end early, in every world with the usual load. |
| Uploads | `api/service/src/objects/put.rs` | No | **No.** Only the transactions that they are made of. | The conformance suite, and the world `objects` |
| etcd's locks and elections | `api/etcd/src/locks.rs` | No | **No.** The native lock queue is. | `tests/etcd/locks.rs`, and etcd's own suites. **No world runs them under faults.** |
| The planning of rollbacks | `api/service/src/appends/roll_back/plan.rs` | No. It reads the store asynchronously. | **No.** No seed submits even the `RollBack` that `core/state` judges. | `tests/history`, and the world `model-streams` |
| A follower's copy, snapshots and staleness | `core/follower` | Yes | Yes, against the one log | |
| A follower's checks of history and of moves | The rules are in `core/follower`. Which connection is proven, doubt after a move, and succession are in `node/follower-node`. | The rules are | Only the epochs of a barrier. No simulated follower has a clone as its source, a pending barrier or a successor. | `tests/followers`, and the worlds `limit-follower-*`, `histories` and `successor-*` |

## What each would take

These are estimates from reading. Nothing was tried.

1. **`Timers`** needs only a source of chance as a parameter, and to move to `core/replica`. The driver would then take its steps, and `holders.rs` would gain the rule that it cannot have now: no expiry is proposed before the TTL.
2. **`RollBack` and `Reading`** can be drawn by `clients.rs` today. `keyspace.rs` would have to judge the first.
3. **The plan of a rollback** depends only on the keys at two positions, so it can be a function of a store.
4. **Uploads and etcd's locks** are sequences of conditional transactions. As state machines that take an outcome and give the next request, simulated clients could run them with no change of format.
   Making them commands of `state`, as was planned, would need a new cluster version.
5. **Followers' connections** need the simulated followers to have several sources at once, one of them in the twin's world.

Each of these changes every seed's history, so each has to pass [the gate](gating-the-simulator.md).
