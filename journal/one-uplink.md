# One uplink

## The problem

Each link estimated its own rate. A real site has one wire, so six links that each believed in 60 Mbit/s offered 360 to an uplink of 60 as soon as a fault gave
them a backlog. Each then took the others' queue for its own. In `shared-uplink`, 24,554 of 300,149 appends were refused or unanswered, which broke the promise of progress.

All figures here are from the simulator, one run each. Waits are in milliseconds.

## What we chose

The uplink gets the same estimate and the same pacer as a link, and the links take turns at it. There is no second controller, only a second instance of the first.

- **Its queue is the least of the links' queues** at one time of sending. Whatever delays all of them lies before they part. We wait for more than half of the links, so that three thin ones cannot slow the rest.
- **The first probe measures all links together**, since six probes at once measure a sixth of the wire each.
- **A crowded uplink routes its lane through peers.** A site that has taken over a neighbour's clients may need more than its wire for six copies, and no pacing helps with that. Each detour saves one copy.

`shared-uplink` now has a p99 of 583 and no unanswered append; with a downlink of 80 Mbit/s as well it has 572, and beside a TCP flow 743. We did not check what share that flow got.

## The options

`413c659` has the rivals, chosen by the variable `K`. What we kept is `K=MANY,NOSHARE`, and `de7cffc` removes the others.

| option | result |
|---|---|
| Pace the uplink, and do not route around it | The neighbour of a paused site waited 6 to 11 s. Its lane needed more than the wire has. |
| Route as soon as the uplink has any wait | p99 792 on a short variant, but one large value is such a wait, and it then took a long detour for nothing: p99 956 in world 41016. |
| Route after 200 ms of waiting, and let each peer pass a batch to one other | 2,446. |
| **The same, and let a peer pass it to several** (`MANY`) | **599.** |
| The old growth, which accelerates while no queue shows (`OLDG`) | The uplink kept overflowing for 6 s: 1,789, against 571 with plain exponential growth. So that rule is gone for links too. |

## What we got wrong

- The first joint probe measured a packet's wait against another of the same transmit, so it saw no queue and overflowed the wire.
- We let the estimate grow whenever it was "in use". It reached 139 Mbit/s on a wire of 60. Now it stays within 15% of what has arrived, beyond what the wire is known to carry.
- We charged the pacer before the probe had settled, which stalled each restart for 2 s. Then the probe never settled on uplinks of up to 90 Mbit/s, and after that it settled too early on fast ones.
- A restarted peer takes the standing queue for its base delay. It reported no queue, and so acquitted the uplink.
- We capped the uplink's spare rate at the probe's result, which is only a lower bound. That starved backlogs: one test had a stretch of 15.1, and 7.0 without the cap.
- A leap to the known capacity needs the same guard against a queue as ordinary growth. Without it `thin-link` had a p99 of 2,867.

## What is left

- A turn does not count repair packets. On a full uplink, three links that lose 20% cut each sound link's share from 0.145 to 0.09.
- When three of six peers die at once, the uplink is not judged for a second, since half of the links that were heard no longer report.
- The first probe overflows an uplink of 10 Mbit/s. The tests begin at 20.
- The flow control has more constants than before, not fewer.
