# Grants for a downlink

## The problem

With [the uplink](one-uplink.md) paced, worlds whose sites also have one downlink still collapsed. After an outage, six peers each send repairs, relays and resent packets at a rate that
was right for one of them. The downlink overflows, the losses cause more repairs, and the load multiplies. No sender can see the sum.

All figures are from the simulator with `--site-caps`, one run each, and are p99 stretches unless they have a unit.

## What we chose

The receiver sees the sum, so it shares it out. Each report carries a grant, which limits everything that may be a second copy. A peer's own lane is never limited by it, since that must
arrive once in any case, and holding it back would let one thin site slow a majority. So the load on a downlink is at most the log's rate plus what the receiver has asked for.

## The options

`413c659` has the rivals, chosen by the variable `K`. `SHARE` here is its default, in which a link ignores the part of its queue that the receiver says is common to all senders.

| option | world 41042 | others |
|---|--:|---|
| Neither grants nor `SHARE` | 14.1 | |
| `SHARE` without grants on repairs (`NOEXTRA`) | collapsed | Nobody answered for the queue. |
| `SHARE` and grants | 2.7 | World 41039: 23.8. World 40006: a broken promise. `shared-uplink`: 574 ms. |
| **Grants alone** (`NOSHARE`) | | World 41039: **10.4**. World 40006: **11.2**. `shared-uplink`: 715 ms. |

We expected `SHARE` to be the main gain, as its twin is for the uplink. With grants it won on the one scenario and lost on the worst worlds, so we removed it.

## The backlog

What remained in the worst worlds was a busy site that returns from a cut. Its writers' backlog made their fresh appends look like a flood, and those then waited behind it.

| | world 41009 | 41017 | 41036 |
|---|--:|--:|--:|
| Before | 24.5 | 16.4 | 22.6 |
| **A backlog does not count towards a flood, and at most one flush of it waits ahead of a fresh append** | **4.9** | **8.5** | **11.5** |
| The same, but an append is backlog only once it has waited through an outage (`a522a03`) | 5.9 | 9.5 | 15.9 |

## What is left

- **World 40006 broke the promise of progress in its last run**, with a stretch of 20.0. Its busiest site is cut off for 8 s, and the downlinks have twice the log's rate. Some of the backlog is refused until its clients give up.
  It had kept the promise in the run above, so it is near the edge, and we have not traced what moves it across.
- **On 48 fresh worlds with site caps, the median is 5.54 and five break the promise of progress**; two of those leave over 23,000 appends unanswered. The worlds above were the ones that we had worked on, and flattered us.
  We looked at 52017. Its downlinks have 80 Mbit/s, and one site makes half of the appends. After that site's pause of 1 s, its clients' calls add up to 39 Mbit/s to a neighbour's downlink, and the site then refuses a
  quarter of its appends for 27 s, though its uplink is far from full. We suspect the rule that the slowest link sets the pace, with calls that no grant covers. That is a lead and not a traced cause.
- A grant has a floor and follows the peak. In a test of the links alone, six senders that saturate the relay class still overflowed a downlink, and at 30 Mbit/s one lane lagged by 1.2 s.
