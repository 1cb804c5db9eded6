# Loss that sets in at a stroke

**The problem.** When the first proposer's links began to lose 20%, every site waited up to 2 s. We had seen that once, in `thin-link`, and not
traced it. So we wrote [`squalls`](../scenarios/squalls.toml): thirteen sudden faults, five seconds each. Its p99 was over a second where `weather`'s is
320, and loss was behind most of its worst phases. Our other scenarios had kept loss constant, and measured the code that had already adapted.

Three things were wrong, all in the transport:

1. **The repairs rose too slowly.** The estimate of loss moved an eighth of the way every 200 ms, by design, so that an outage would not
   inflate it. It took two seconds to reach 20%.
2. **Meanwhile each lost batch fell to the consensus**, which asks one peer at a time for one lane's gaps, and waits for the answer before it
   asks for newer ones. That suits one gap in a minute, not fifty in a second.
3. **Then the throttle took the loss for a full link**, capped it, and cut the repairs to almost none until its experiment failed.

## Options

| | |
|---|---|
| Always send enough repairs for 20% | 70% more bytes on every healthy link. Not built. |
| Ask for gaps in parallel, in the consensus | A 16 KiB batch is twelve packets, and at 20% only one in fifteen arrives whole, however often it is sent. Not built. |
| **Reports name the missing symbols; the sender resends them, and raises its repairs at once** | Chosen. The loss costs one more round trip of that link, once. It also covers bursts, which the code alone never did. |

Both are harmful on a link that drops because it is full. The report now says when its last symbol arrived, so the sender sees the transit
time, and does neither behind a queue of 30 ms. The throttle likewise needs a queue before it suspects a full link. A full link with no queue to speak of
still gives itself away: more repairs make more loss, until that passes 55%.

## Figures

The consensus and the transport on a virtual clock, at 5,000 appends a second (the cases live on in [the player's tests](player-tests.md)). The p99 of the sites whose
own links are sound, in ms, as a mean of three seeds. Healthy, it is 269.

| loss | first second: before | after | from then on: before | after | bytes a payload byte: before | after |
|---|--:|--:|--:|--:|--:|--:|
| the first's links, 5% | 279 | 278 | 275 | 271 | 8.6 | 9.0 |
| the first's links, 20% | 1,653 | 390 | 739 | 270 | 10.5 | 10.5 |
| the first's links, 50% | 694 | 427 | 279 | 280 | 10.9 | 13.5 |
| sin's links, 30% | 515 | 283 | 584 | 272 | 11.8 | 11.1 |
| all links, 1% | 269 | 269 | 269 | 269 | 8.3 | 8.3 |
| all links, 5% | 282 | 280 | 273 | 272 | 9.4 | 10.7 |
| all links, 15% | 1,286 | 485 | 621 | 271 | 13.4 | 15.2 |

At 50% the old code had simply written the site off: its own appends waited 4.5 s, and now 211 ms at p99. The price is bytes in the first seconds,
because the new estimate overshoots and then sinks. At 1% it does not stir: `lossy` sends 8.74 bytes a payload byte, against 8.72.
[The lab's figures](runs-up-to-0.2.0.md#sudden-faults).

**What we had got wrong.** [The first entry](packet-loss.md) dismissed resending because it costs a round trip. It does, and that is still the
cheapest thing to do about the packets that were lost before anybody knew.

**Left.** Loss that begins within ten seconds of a rise in delay looks like a queue, and gets the old, slow treatment.
