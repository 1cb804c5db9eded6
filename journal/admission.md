# Admission: how much to let into a lane

**The problem.** A lane is first in, first out, and holds up to 32 MiB. One writer of large values can fill it, and then
every small append waits behind that. A small fixed window would stop this, but 50,000 appends a second at one site need
about 12 MiB in flight.

The figures here come from a model that [the player's tests](player-tests.md) have since replaced, on a virtual clock: a link of 25 MiB/s, then 200 ms
of delay, a writer that offers 100 MiB/s and another that sends 20 small appends a second.

| window | flood of | carried | the light writer's worst wait |
|---|---|---|---|
| Grows by each timely command, shrinks by a third of each late one | 1 KiB values | 24 MiB/s | 651 ms |
| **What would pass in a tolerable wait, at the rate just measured** | 1 KiB values | 24 MiB/s | 326 ms |
| The same | 1 MiB values | 24 MiB/s | 376 ms |

We first wrote the familiar rule of growing and backing off, and expected it to settle at the tolerable wait of 325 ms.
It reached twice that: it doubles in each wait, and hears of the harm one wait late. Computing the window from each
command's own measurement (bytes ahead of it, over its wait) has no memory to overshoot with.

Three rules keep it from harming ordinary traffic, for which a spike in the network looks exactly like a queue. A writer
with under 64 KiB in the lane never queues. Small appends always get 4 MiB. And the base wait is taken only from a lane
that is as short as we would make it, so it follows a slower network but cannot creep up with our own queue.

The window alone was not enough on links that drop what they cannot carry: see [full-links.md](full-links.md).

What it does not do: a small append still waits for any large value that is already ahead of it on the link, and since a
slot needs every lane, a flood at one site slows the others by as much as its own.
