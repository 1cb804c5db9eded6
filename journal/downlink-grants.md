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

## A second look

We then traced the five broken worlds second by second. The lead above was wrong: dropping the rule of the slowest link made them worse. There were several causes.

- **The grants aimed above the downlink's rate**, so that they could find more. Whenever anybody had a backlog, the queue therefore stood. They now add up to 0.9 of the peak, once a queue has shown that the peak is the wire's rate.
- **Each link was charged with that queue**, and cut its estimate to what it happened to be sending. Its lane then waited for seconds. This is `SHARE` again, and it pays now that the grants keep the queue short.
  The reports hide up to 60 ms. Beyond that the lanes alone are too much, and must slow down.
- **Error correction fed the overflow.** A full downlink drops packets, and each sender took that for random loss and added repairs. A sender that is past its grant now adds none.
- **Resent packets waited for the grant**, although the lane behind them was useless without them. They now count as the lane does.
- **An uplink was not paced for the first moments after an outage**, so the backlog left in one burst and was lost in the site's own queue. We first blamed the cut in the estimates, and spent half an hour on that.
- **The probe found 0.7 of an uplink.** It timed only the ends of its trains. With their starts too it finds 0.87. On an excerpt of world 52046 that took the stretch from about 40 to 12.
- **The clients multiplied the load**: see [late calls](late-calls.md).

| step, p99 stretch | 52003 | 52010 | others |
|---|--:|--:|---|
| Before | 30.9 | 14.8 | 52011: 12.5 |
| The first two | 23 | | 52016 and 52028 collapsed, through error correction |
| And the next two | 7.1 | 5.9 | |
| And late calls | 4.9 | | 52011: 4.1 |

These rivals lost. The variable `K` chooses them in `4954142` and `912b92b`.

| rival | result |
|---|---|
| Grants for the lanes too | No better: 5.6 in 52003, 9.5 in 52028, 56 in 52036, and 52017 collapsed. |
| No rule of the slowest link (`NT`) | 68 in 52016, and 52036 collapsed. |
| An owner's repairs wait for the grant (`OR`) | No clear gain. |
| A longer time in which a repair is not repeated | Worse. |

After a cut, an owner now sends its lane again from where the peer has it, and does not wait to be asked. That gained little: 3.29 to 2.92 in world 52026, and 2.74 to 2.65 in 52007. On links that were thin or only
delayed it did harm, so it is not done there.
