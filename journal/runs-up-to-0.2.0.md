# Runs up to 0.2.0

The manual once listed these runs, each of the commit that it names. [Performance](../docs/performance.md) has the figures of the release.

## Seeds of the simulator

**The 100,000 fresh seeds that we aimed for were not run.** On our busy machine a plain seed took 0.8 core-seconds, one with bad strategies 10 s and a long run 15 s. A profile of plain seeds is flat:
the simulator and its checks take 4%, and most of the rest is the replicas' own ticks, allocation and the kernel.

| code | fresh seeds | which | failures |
|---|--:|---|---|
| `0276e646`, the release's | 860 | Slices of each ten thousand from 500000000, of every kind. Three eighths have `--old-disks`, and the slow kinds are few. | None |
| `a70d0df7` | 1,700 | Plain ones, from 410000000. The six that were under way when we stopped have no verdict, and 410001618 had been slow. | None |
| `a70d0df7` | 2,760 | Images, twins, long runs, bad strategies and `--old-disks`, from 413000000 | None |

These kinds of failure were seen earlier, and not in those runs. So few seeds cannot show that a rare one is gone.

- 93003788 waited for a request that the simulator's driver never repeated. That timeout is now in the shipped replica (`bulk/asker.rs`), so the simulator has it too.
- The [false alert of a fork](bugs/false-fork-after-a-move.md) and the [storm of 310006174](bugs/storm-of-roll-calls.md) are fixed, and have tests. The storms of 310006506 and 310002075 were never traced.

The 47 scripts that reproduce earlier bugs of lost data, wrong answers, clients and operation were played at `0276e646`. 45 passed, and E1, which had passed shortly before, was stopped. The one for [L3](bugs/l3-damage-passed-for-a-torn-tail.md) crashes
before it does any damage, because it expects the WAL's frames at byte 56, where version 3 has none. With that offset corrected it passed twice at `a70d0df7`. In earlier runs of a slow build on a starved machine, L1 got a 503 for its
last read, a write in E3's set-up failed, and E6 resumed after 15 s in place of 2. Those three were not traced.

An earlier run had 5,400 fresh seeds, and **two failed**. Neither lost data or gave a client a wrong answer.

| options | failures |
|---|---|
| `--from 310000000 --seeds 2500` | 310000273 [raises a false alert of a fork](bugs/false-fork-after-a-move.md). |
| `--from 311000000 --seeds 2000 --old-disks` | None |
| `--from 310007000 --seeds 600` | None |
| `--from 310006000 --seeds 300` | 310006174 exceeds the bound on work. |

[The journal](runs-up-to-0.1.0.md) has longer runs of earlier code, and [the bugs that they found](simulator.md).

The scenario player's p99 was 1 to 8% below the lab's at `5005cc1`. Against the network adversary, a slot took 1.2 to 1.6 rounds at `873e937`. The measurements of paced subscriptions are from `33c1bbd`.

## Followers

In `scenarios/lossy-followers.toml`, as recorded at `32a9994`, every entry arrived, and the p99 from append to visible was 0.52 s at 0.1% loss and 0.57 s at 1%, two hops from the replicas.
Those are single runs on a shared host. When that host was badly overloaded, the same scenario took seconds, and so did its appends.

`scenarios/followers.toml` is peak load on the reference network, with 24 followers of the whole log, 240 of a prefix
with a twentieth of it, and 10,000 subscribers. At `631c94a` the p99 from append to visible was 0.34 s and 0.37 s for the two kinds, and the
appends' p99 was 272 ms against 270 without them, in each of three runs. That was over TCP, and has not been repeated with QUIC. It was on 32 quiet cores; on 20 shared ones it misses both by far. The runs and
their caveats are in [the journal](followers.md).
