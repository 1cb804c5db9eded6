# What the seeds do not play

## The problem

Most of release 0.3.0's wrong answers came from code that [the simulator](simulator.md) never ran. The plan for 0.4.0 was to move five things into crates without I/O, and to play
them in the seeds against the model. A tester (a model) that wrote none of the product read the tree at `86b7a30c` to see how far that got.

**One of the five was partly there. The other four were not.** Only tests of real processes reached them, and those meet far fewer orders of events than seeds do.

## At `86b7a30c`

| what | where it is | without I/O? | in the seeds? | what checks it instead |
|---|---|---|---|---|
| Lease expiry: what an expiry does | `core/state` | Yes | Yes. Clients propose `Expire` and `Tick` at random, and `holders.rs` judges. | |
| Lease expiry: when it is proposed | `node/server/src/expiry`, and `api/service/src/appends/keep_alives.rs` | `Timers` nearly is, but draws its own random numbers. The loop around it and the joining of keep-alives are asynchronous. | **No.** Nor is `Command::Reading` ever proposed. | Unit tests of `Timers` on a made-up clock. In [the check](../audit/README.md), no lease may end early, in every world with the usual load. |
| Uploads | `api/service/src/objects/put.rs` | No | **No.** Only the transactions that they are made of. | The conformance suite, and the world `objects` |
| etcd's locks and elections | `api/etcd/src/locks.rs` | No | **No.** The native lock queue is. | `tests/etcd/locks.rs`, and etcd's own suites. **No world runs them under faults.** |
| The planning of rollbacks | `api/service/src/appends/roll_back/plan.rs` | No. It reads the store asynchronously. | **No.** No seed submits even the `RollBack` that `core/state` judges. | `tests/history`, and the world `model-streams` |
| A follower's copy, snapshots and staleness | `core/follower` | Yes | Yes, against the one log | |
| A follower's checks of history and of moves | The rules are in `core/follower`. Which connection is proven, doubt after a move, and succession are in `node/follower-node`. | The rules are | Only the epochs of a barrier. No simulated follower has a clone as its source, a pending barrier or a successor. | `tests/followers`, and the worlds `limit-follower-*`, `histories` and `successor-*` |

## Since then

[A second simulator](simulating-the-service.md) now runs the shipped service on a virtual clock, above a stand-in for consensus. The same tester read the product's part of that change, which alters no rule, and its four checkers.

| what | without I/O? | under seeded faults, against a model? |
|---|---|---|
| Lease expiry | `Timers` is, in `core/replica`. Its loop is asynchronous, behind a trait. | Yes, for granted leases. Not together with the real consensus. |
| Uploads | No. They reach the outside only through `Role` and the store. | Yes |
| etcd's locks | The same | Yes, but not elections |
| The planning of rollbacks | The same | Yes |
| A follower's checks of history, of moves and of succession | As above | **No** |

Its log is the shipped state machine, so it judges only the service. It always allows a rollback or an upload to fail its condition, so a needless refusal passes. It plays no rollback in steps or by time, and does not check
that waiters get a lock in the order of their arrival.

So four of the five are played, though not in the way that was planned, and a seed of that simulator does not replay exactly. **The followers' checks are the gap that is left.** Closing it needs a trait in place of the
follower's connections, and simulated sources of which one is a clone or a successor.
