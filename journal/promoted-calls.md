# A backlog must not run out of time beside fresh appends

**The problem.** After a short fault on nearly full wires, appends were refused for good while newer ones took 200 ms: [M11](bugs/m11-backlog-refused.md), and spikes on wires that are 80% full.
All figures are the player's. The variants are behind switches in `31f4a382` and `72e32761`.

**What the wire allows.** Let the load take a share ρ of a wire, and a fault last D seconds. If fresh appends go first, the last call of the backlog waits D × ρ / (1 − ρ). A client waits about 18 s,
so a fault of 10 s must lose calls from ρ = 0.64 on, however well the wire is used. First in, first out, nobody waits longer than D.
M11's case has D = 11 s and ρ = 0.56, which gives 14 s on a perfect wire. So it needed both less waste and another order.

**Three causes, all in the clients.**

1. *Retries were copied.* Without a sound majority, a held call was overdue 4 s after its *first* attempt at that replica. So each retry of an old call at once went to another site too. Those copies took up to 7.6 Mbit/s of a downlink of 20. Each attempt now gets the 4 s.
2. *A refused call ended at half of its time.* It ends early by 2 s plus four times the replica's cost, and an overloaded replica's cost includes its queue, of up to 2 s. Beside such a replica the margin is now about 4 s.
3. *Fresh calls always went first.* Now each new append *promotes* the oldest refused call, once that has waited longer than it has left, and a second one later. A promoted call is sent as a fresh one.
   On roomy wires that should delay nobody. On full ones the replica refuses old and new calls alike, and the new ones take the old ones' places in the backlog. Each answer pays for two promotions, so a hopeless overload is not tripled.

Unanswered appends, each step on top of those before. The spikes' column begins with [the hidden queue](hidden-queues.md) already cured.

| | M11's case, of 6,400, by seed | nine spikes at 80%, of 160,000 |
|---|---|---|
| before | 281 | |
| retries are not copied | 0, 18, 112 | 1,362 |
| a shorter margin | 0, 37, 8, 412, 154, 279 | 572 |
| one promotion, in the last quarter of a call's time | 1, 47, 16, 76, 15, 103 | 62 |
| one, from half of its time | 2, 5, 0, 0, 0, 0 | 179 |
| up to two, and [grants that hold](hidden-queues.md#a-laggers-own-subscribers) | none in eight seeds | 4, 37 |

The last few spent two of their attempts in admission's queue, which held 1 MiB, and so over 2 s of such a wire. It now holds at most a second's worth. The test with spikes, which is 8 s shorter, has passed since. We did not play the longer case again.

**The price.** In M11's case, the p99 of the appends that had a majority is now 8.5 to 11.6 s. Without promotions it was 0.4 to 1.4 s, and five seeds of six broke Progress. We count a refusal as worse than a wait.
We did not measure what promotions cost `overload`, `split` or `tenfold`, in which the backlog is far larger.

**What lost.**

- Giving every attempt at a full replica of the client's own site 4 s, even beside a sound majority. The router's search then found a faulty replica that held a call for 9 s.
- Keeping all calls at home for as long as it answers any. It gained nothing clear, and a starved replica could hold them for good.
- A larger share for the backlog in the replica had [failed before](bugs/m11-backlog-refused.md). Our reading is that a client shuts its backlog's window whenever a fresh call is refused, so the replica never sees the backlog that it would serve.
- Not built: a new call that waits, and gives its place to the oldest. It adds no load, but would delay fresh calls on roomy wires too, renewals of leases among them.

## A flood beside a light writer

A flooding writer could always keep 1 MiB in the lane. On a link of 3 MiB/s and 200 ms that made the lane wait, which began detours, and a light writer took up to 366 ms. Once the lane waits, a flood now keeps 256 KiB: 255 ms, with 3.2 MiB/s carried.
A shorter wait for the whole lane gave 258 ms at a limit of 60 ms, but 741 at 45.

Beside 100 flooding writers it still waits 465 ms, against a bound of 348. Each link then carries half of the lane and the peers exchange their halves, which adds a hop and carries 6.3 MiB/s. That case is now a test of its own, with the same bound.
