# One interface to the replica, and one driver

**The problem.** `Replica` had 55 public methods. The server's engine, the seeded simulator and the player each called
them in an order of their own, and the simulators left out some of what the server does: the findings at a start, the
note that a repair has ended, and the WAL's hurried mode. They also took a slot only when their store could apply it at
once, so the queue of unapplied slots never held two.

**The decision.** `Replica::turn` takes a batch of `Input`s and fills one `Ready`. `Replica::feed` takes inputs between
turns, so that the thread that applies a slot can still answer its callers. `quorumline-driver` has the start, the group
commit, the checkpoint and the transfers as steps without threads or clocks. The engine gives each a thread, and the
simulator makes each an event. The engine's transfers, WAL reader and checkpointer now post reports, where they used to
lock the replica.

| option | verdict |
|---|---|
| Only `turn` | Rejected. Every append would wait for one more wake-up. |
| Two calls for a turn's halves | Rejected. One hook hands out the early disk work, and the order stays inside the replica. |
| Tunnelled packets wait for the simulator's next turn, as in the server | Tried. It changed 22 of 60 lines in the player's report on `ci/links`. With `feed` in front of the turn, none changes. |

**How it was checked.** The player's reports on `steady`, and on `limits`, `links`, `power`, `processes` and `trimming`
under `ci/`, kept every line. Those on `narrow` and on the scenarios that damage or replace a disk differ in detail, and
were not played again after the tunnels' change. 1,900 seeds passed, 250 of them with old disks and 150 with mixed releases.

**What failed.** Two scripted worlds in `full_disks` failed afterwards:
`an_emptied_replica_gives_up_an_old_copy_although_it_retains_most` and
`a_disk_without_keys_has_room_beside_a_full_table`. Neither the findings at a start nor the note explains that, since
both tests fail with either switched off. The queue of slots is the next suspect. They were not run just before this change.

**Not done.** Request handling still reads the state through `with_summary` and `with_machine`, and holds a `Store` that
could write. A read-only snapshot should replace those.
