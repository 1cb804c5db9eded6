# Packet size

**Problem.** When every path began to drop packets over 1,400 bytes, nothing committed for seconds ([bug
520](bugs/520-a-falling-mtu.md)). The goal was a longest gap under 1 s, at no cost to the p99 of `weather`.

**What quinn-proto 0.11.19 does,** by its source. It falls back to a UDP payload of 1,200 bytes after four bursts of loss that
held only larger packets. It refuses a datagram that no longer fits. Heavy random loss or an outage can also pass for such a
path, so the old code probably discarded resends after those too. That was not measured, and the player does not model it.

## The options

These are single runs in the player, of `scenarios/shrinking-mtu.toml` with the fault at second 8. Each cell is the longest
gap and the p99, in ms. The last row's runs lasted 13 s and the others' 24 s, which favours the others' p99.

| design | 1,400 | 1,280 | 50 appends a second | 5,000 a second | only links that leave the Americas |
|---|--:|--:|--:|--:|--:|
| As it was | 6,463; 6,781 | 1,636; 4,005 | 4,613; 4,646 | 16,733; 38% refused | 1,076; 1,358 |
| 1. Withdraw the symbols that no longer fit | 1,399; 2,630 | | 793; 926 | | |
| 3. Pack their messages again | 589; 2,068 | 1,123; 1,902 | 412; 556 | 999; 2,918 (15 s) | 195; 913 |
| **4. That, and take back the cut in rate** | **414; 542** | **416; 546** | | **416; 565** | **84; 382** |

**1. Withdraw** (commit `a1eca5ac`) is ten lines, but leaves the receivers to fetch the batches, and misses the goal.

**2. Always use the least size** (commit `176447c3`) removes the most: the discovery, its cooldown, the news of a new size, and
the player's model of all three. No packet is dropped, so there is no gap to measure. I expected it to win, and on `weather`
(30 s) it is cheap:

| | p99, seeds 1 to 3 | datagrams an append | framing, Mbit/s a site | processor time an append, by the player's prices |
|---|--:|--:|--:|--:|
| Up to 1,500 bytes | 288, 289, 288 | 2.19 | 3.10 | 142 µs |
| 1,228 bytes | 289, 289, 289 | 2.56 | 3.72 | 143 µs |

But it failed two of the first 24 tests of the player, both on full links:
`a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it`, where a light writer's append went unanswered,
and `large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed`, with 265 ms against 220. I stopped there,
and did not trace them, so they may show faults of admission that any change can bring out. It was not run on `weather-50k`,
where full packets are more of the work. It deserves another try once admission is less fragile.

**3. Pack again.** `Sent` unpacks the lost symbols that are too large, and sends their messages as new symbols. That needs no
new format, so a receiver of 0.3.0 gains too. Sending a symbol in two halves would have needed a cluster version, and was not
built. I had guessed that this was enough. But the trace showed every site overloaded for 3 s after the packets fitted again:
with most bytes lost, the estimates of links and uplink had cut their rates.

**4. Take back the cut.** At a fall, a cut that is under way and saw no queue is undone, and reports on earlier packets give no
sample. What had been resent may be asked for again at once. I did not measure these three apart. The 416 ms that remain are
about what the model of QUIC takes to notice: a round trip, and 100 ms for the acknowledgement. None of this runs while the MTU
holds, and the player's whole report on 30 s of `weather` is the same before and after, byte for byte.

## Real processes

Seven replicas and the lab shared four cores, at 1,000 appends a second, for 14 s. The fault began at second 6, and the MTU rose
again at second 12. Each is one run.

| | longest gap | p99 |
|---|--:|--:|
| 1,400, before | 9,184 | 9,980 |
| 1,400 | 107 | 483 |
| 1,280 | 281 | 532 |
| 1,400, at 50 appends a second | 135 | 403 |
| 1,280, only on what four sites send | 36 | 396 |
| 1,280, at 500 a second, with seven followers | 108 | 462; 582 until a follower shows an entry |
| 1,400, with three replicas of 0.3.0 | 571 | 2,044 |

## What is left

- A message whose first symbol was acknowledged cannot be packed again. It is lost, and its receiver fetches it.
- A message may arrive twice, if one of its neighbours was lost. Every kind of message already allows for that.
- If QUIC mistakes a policer's loss for a falling MTU, a right cut is undone, and made again a round trip later. That can
  recur every few seconds. It was not measured.
