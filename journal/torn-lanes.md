# A cut leaves everyone with a different last word

**The problem.** Three replicas that stopped cost 540 ms on the virtual clock, but 800 to 950 in the lab when they were cut off, and over a second on
separate machines. We had guessed at a half-decided slot. A trace of every replica's messages showed what made them: **a cut also takes the packets
on their way.** The nearest peer has the first proposer's lane up to 30 ms before the cut, and the farthest up to 110. Our virtual links had always
delivered what they carried. So

- each replica hedged in a different slot, and with only four left each of those slots was split, and took full rounds;
- nobody could vote until the ends of the lost lanes had spread, which took two or three requests in a row, often to a peer that lacked them too.

## Options

The p99 of the remaining sites over the cut's first second, in ms, on a virtual clock whose cuts now drop packets. Means of three seeds.

| each row adds to the one before | syd | sjc | iad, the first | iad, sjc | iad, sjc, lhr | iad, fra, lhr |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 330 | 398 | 521 | 556 | 851 | 1,051 |
| Send a peer the rest of a lane whose owner we both miss, unasked | 268 | 323 | 501 | 553 | 681 | 939 |
| Do not hedge early while a peer has more of the first's lane | 268 | 323 | 503 | 554 | 696 | 643 |
| The heir sends the first's lane without waiting to hear that it is missed | | | 503 | 460 | 696 | 637 |
| **Instead, everyone who has hedged does** | | | **419** | **461** | **694** | **640** |
| For comparison: they stop, and no packet is lost | | | 352 | | 538 | 539 |

The fourth row was a wrong guess: the heir is the best-placed of the rest, which is not the nearest to the first.
A replica that merely stutters leaves everyone with the same end, so only a hedge sends anything in vain: some 100 ms of one lane.

Considered, and not built: asking every peer to relay a silent owner's lane, which would do the same at each hiccup of a busy machine; and a hedge that
covers all later slots of the era, which splits every slot between the shortest end and the longest.

## Links that are too thin

Throttling one site's links to just under its load tore its lane in another way: every peer lost the same batches, while its heartbeats came through.

| the others' p99, mean and worst of three to five seeds | before | after | what was wrong |
|---|--:|--:|---|
| The first's links at 5 Mbit/s, first second | 938, 1,807 | 542, 643 | A first that talks got our whole patience, though its lane had a gap that nobody could fill. Now a gap that outlasts a round trip to a majority counts as silence, and so does one at which a peer has hedged. |
| | | | A replica that was drawn into a handover by a peer's question gave the heir no time, and split its first slot. |
| syd's links at 3 Mbit/s, later on | 499, 1,014 | 243, 244 | The first rightly left out syd's lane, and the peers that had more of it hedged against the first for that. |

**The harm outlasted the fault.** After five seconds at 5 Mbit/s, the site's own appends went unanswered for twenty more. The transport's cap crept up
blindly for 4.5 s; it now doubles within a second while the link shows no queue. And admission had cut its pace to almost nothing, called itself overloaded, and so
kept its clients at a replica that was seconds behind. That is right when [all links are full](overload.md). Now replicas report whether theirs are, and one that is
behind while the others have room forgets its pace and lets its clients go. The site's waits are under 500 ms from the fault's last moment.

**Left.** While it lasts, that site's own clients wait 2 to 7 s. Their calls would fit through the six links together, but the peers go on filling those with lanes
that the replica cannot keep up with.

## A longer path is not a queue

When every round trip rose to 600 ms, a tenth of the appends waited 3 s instead of 0.9. Admission had read the rise as a queue on every link, and refused the
clients' hedges. A queue builds up by degrees, so a rise of 150 ms from one status to the next is now taken for the path's. One lab run each, at peak:

| p99, ms | before | after |
|---|--:|--:|
| every link at 600 ms | 2,912 | 1,363 |
| every link at 1,500 ms | 4,729 | 3,056 |
| four sites' links at 800 ms | 3,117 | 1,506 |

## What a search still finds

We played 160 random mixes of two to four faults on the virtual clock. The p99 of the sound sites over the first second passed 600 ms in two, at 967 and 1,123, each with
only four sound replicas left. In one, a single wrong hedge split a slot, and rounds need all four at every step. In the other, the first proposer stopped just after naming
batches that only it had, of a replica that was cut off at the same moment; the rest wait out their patience before they give that slot up. We left both.

## Links with little to spare

Some runs of `overload` went wrong before the overload began, and we suspected the rule that lets a lagging replica's clients go. So we capped every link at 20 Mbit/s,
of which a lane takes 8, and paused replicas four times in 50 s. One lab run each:

| | p99, ms | worst phase's p99 |
|---|--:|--:|
| Before that rule, and the rest of this entry | 5,418 | 7,675 |
| **As it is** | 1,472 | 3,468 |
| The rule only where the pace has fallen below an ordinary lane's | 3,648 | 8,405 |
| As it is, with no subscribers | 1,023 | 1,629 |

So the weakness is older than the rule, and single runs of something so unstable cannot rank the three. A subscriber of the whole log that leaves its home needs
40 Mbit/s, fills each link that it tries, and keeps its home behind. That is part of it; the rest we did not trace. Nothing was changed.
