# Runs up to 0.2.0

The manual once listed these runs, each of the commit that it names. [Performance](../docs/performance.md) has the figures of the release.

## Seeds of the simulator

Of 5,400 fresh seeds, **two failed**. Neither lost data or gave a client a wrong answer.

| options | failures |
|---|---|
| `--from 310000000 --seeds 2500` | 310000273 [raises a false alert of a fork](bugs/false-fork-after-a-move.md). |
| `--from 311000000 --seeds 2000 --old-disks` | None |
| `--from 310007000 --seeds 600` | None |
| `--from 310006000 --seeds 300` | 310006174 exceeds the bound on work. The cause is not traced. |

[The journal](runs-up-to-0.1.0.md) has longer runs of earlier code, and [the bugs that they found](simulator.md).

The scenario player's p99 was 1 to 8% below the lab's at `5005cc1`. Against the network adversary, a slot took 1.2 to 1.6 rounds at `873e937`. The measurements of paced subscriptions are from `33c1bbd`.

## Followers

In `scenarios/lossy-followers.toml`, as recorded at `32a9994`, every entry arrived, and the p99 from append to visible was 0.52 s at 0.1% loss and 0.57 s at 1%, two hops from the replicas.
Those are single runs on a shared host. When that host was badly overloaded, the same scenario took seconds, and so did its appends.

`scenarios/followers.toml` is peak load on the reference network, with 24 followers of the whole log, 240 of a prefix
with a twentieth of it, and 10,000 subscribers. At `631c94a` the p99 from append to visible was 0.34 s and 0.37 s for the two kinds, and the
appends' p99 was 272 ms against 270 without them, in each of three runs. That was over TCP, and has not been repeated with QUIC. It was on 32 quiet cores; on 20 shared ones it misses both by far. The runs and
their caveats are in [the journal](followers.md).
