# Sending large values ahead of the lane

**The problem.** A third of the drawn worlds have a value of 256 KiB among each 500 appends. With site caps these were the slowest worlds, even in seconds without a fault.
A lane is first in, first out, and six copies of such a value take 200 ms on an uplink of 60 Mbit/s. Each append that entered the lane meanwhile waited for them. The large
values are 0.2% of the appends, so the p99 was made of the small ones behind them.

| option | verdict |
|---|---|
| A second lane for each replica | Not built. Cuts would be twice as long, and a writer's order would span two lanes. It changes agreement to solve a problem of transport. |
| Let a large value into the lane a piece at a time, between the others | Not built. The state would have to assemble commands from interleaved pieces, also after a crash and in a state copy. |
| **Send the bytes first, with the room that the lane leaves, and then put the value in the lane** | Chosen. Its batches go as stubs that name the bytes. Agreement sees whole batches, as before, so nothing about safety changes. |

A large value waits for at most 500 ms, and at most 1 MiB of it is sent ahead. Beyond that it enters the lane and is sent whole, so a full link cannot starve it.
The later appends of an ordered stream wait behind it.

## The figures

They are from the simulator, one run each. The worlds' figures are p99 stretches with `--site-caps`, and include the other changes of `651a602`.

| | before | after |
|---|--:|--:|
| The test in `testing/sim/tests/player/wires.rs`: the longest wait of a small append | 754 ms | 292 ms |
| World 52000 | 4.28 | 2.24 |
| World 52008 | 5.62 | 2.67 |
| World 52004 | 3.60 | 2.49 |

We tried the pieces in two classes. At the spare rate, world 52001 had 6.0, and at the grant 5.1. The others were alike, so they went at the grant, with relays. `4954142` has both.
Since [relays have a larger grant](lagging-voters.md#what-multiplied-the-load), they go at the spare rate, ahead of catch-up.

## What it costs

The large value itself is slower on a full wire, since everything else passes it. A piece that went to a peer for which the batch then takes a detour was sent in vain.
