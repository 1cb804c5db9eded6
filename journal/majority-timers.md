# Timers that a minority cannot set

**Problem.** In `scenarios/stutter.toml` three replicas pause for ever longer. In the lab, the four sound replicas then committed nothing for 13 s, and in the
player for 15.3 s. Each link's *slack*, the lateness that we allow its heartbeats, grew with what the peer had shown, without limit. The tally waited for peers that were
within their slack, and the same slack stretched the retry delay and the backstop. [The search](search.md) found shorter ways to the same stall, such as a thin link.

Reading the other timers showed two more classes:

- **A timer that any progress resets lets a trickling peer set the pace.** A request for batches lived on while its first missing batch kept changing, and a first proposer
  kept its place by covering one batch now and then.
- **Peers that are tried in turn add up.** Three first proposers that talk but do not hear each got a whole retry delay and a round trip.

## Options

**A cap of 250 ms on slack** cures the stutter and the finds that share its cause: the longest gaps of three of them fall from 6.0 to 8.9 s to between 0.4 and 0.6 s. It is one more
constant, which is too long in one room and too short on a slow network. It does nothing for the other two classes: `deaf-three` still waits 2.6 s, and `restart-with-delayed-three` 6.0 s.

**Order statistics and deadlines** (chosen). `Pace` holds the round trip (the *floor*), the slack and the lane delay within which a majority of the voters lies. While four of seven are sound, each
is at most the worst of those four. What we measure of one peer is a `Distance`, which can be added to a time only through a bound made from those figures. A request has a deadline that
progress does not move, and the first proposer owes a whole cut.

For bad first proposers in a row:

| option | verdict |
|---|---|
| Pass over at once one that says that it hears no majority | Not built. A minority can be slow without saying so, and a healthy replica says the same just after a cut has healed. |
| Go straight to a symmetric slot at the second failure | Not built. On paper it costs two whole timeouts and the rounds, which saves nothing with three. |
| Halve each heir's time, counted from our own hedge | Not built. Replicas' timers differ by hundreds of milliseconds, so the quickest would hedge against a healthy heir; see [the handover](handover.md). |
| **The debt passes to the heir, with its age** | Chosen. An heir that still lacks the oldest batch that is owed gets no time. One that holds it gets half a retry delay, counted from when the handover is applied, which is at about the same time everywhere. |

That choice has since given way to [one timeout for the whole order](one-timeout.md). The table of timers is up to date, and the figures below it are not.

## Every timer

`retry delay = 2 × (floor + lane delay) + 8 × slack + hedging delay`, all of a majority. It is 0.3 to 0.7 s on the reference network.

| wait | bound | can progress reset it? |
|---|---|---|
| A peer is suspected | its promised heartbeat, plus its own slack up to `slack + floor` | Yes, by a heartbeat. But the waits below run for unsuspected peers too. |
| A peer is down; its status expires | 1.2 s more; 1.75 s | The same. |
| A silent first proposer | its slack, as above | Yes, and then the next row applies. |
| A first proposer that leaves batches out | `retry delay + floor`, from when a majority held them | No. |
| Each heir | nothing more | No. |
| A batch that no majority holds | the backstop | Yes. A sound replica's batches soon reach a majority. |
| Voters beyond a majority, in a split or symmetric slot | one retry delay from the slot's start; `floor + slack` in a symmetric era | No. |
| An undecided slot is asked about | one retry delay | No. |
| A peer's *answer time* | its round trip, up to a retry delay, plus twice the majority's slack | No. The nearest peers are asked first. |
| A request for batches | `answer time + retry delay` for each peer in turn | No. After half a retry delay in which nothing is applied, all peers are asked for the first few. |
| A request for decisions | an answer time for each peer in turn | No. |
| Peers claim to have our next slot | two retry delays, before we stop counting on them | Yes, by each slot. So the undecided slots are asked about meanwhile, unless more than a minority makes the claim. |
| A gap in a lane is fetched | the majority's slack, plus the owner's announced detour up to a retry delay | No. |
| A distrusted lane | a retry delay for each batch; 500 ms of distrust | The distrust, yes. It delays only that lane. |
| A relay is changed | an answer time | No. |
| The order changes | 600 ms; 500 ms of probation | Yes, but only a better order waits for them. |
| The backstop | two looks, eight retry delays apart | Yes, by each slot or batch. It guarantees progress, and no speed. |
| The gate admits strangers | 2 s and a retry delay without a slot | Yes, by a slot, which is progress. |
| The first vote after a start | 400 ms after a majority has vouched for the disk | No. A silent minority makes us wait all of it. |
| A catch-up chooses its sources | 2 s after a start, or until most peers are heard | No. |
| A request of a catch-up or a backfill | 2 s of silence; otherwise 10 s, or twice the longest recent wait | **A minority can lengthen this.** |

The last row is not mended. The request for rows goes to one peer, entries come from the first three in line, and a source that trickles is never passed over. It holds up only the replica that is copying, which
goes on voting. Four attempts to stall the sound sites in this way, by restarting all seven and throttling three, reached 2.0 s.

## Figures

The longest wait at a sound site, in seconds, in the player. The first column is from the search that found each attack. The clients changed too between it and the second.

| attack | `c5c8c6f` | order statistics and deadlines | and short turns |
|---|--:|--:|--:|
| throttle-then-wipe | 13.30 | 0.43 | 0.42 |
| throttle-and-pause | 12.82 | 1.54 | 1.67 |
| cuts-and-throttle, symmetric | 12.27 | 1.65 | 1.83 |
| throttle-teaches-slack | 11.14 | 0.45 | 0.38 |
| growing-loss-bursts | 9.36 | 2.55 | 1.02 |
| steady-throttle | 8.83 | 1.75 | 1.33 |
| throttle-teaches-slack | 7.94 | 0.45 | 0.45 |
| throttle-then-delay | 6.47 | 0.54 | 0.54 |
| flapping-cuts | 6.23 | 0.79 | 0.79 |
| restart-with-delayed-three | 6.00 | 3.54 | 2.69 |
| growing-pauses-and-delays | 4.77 | 1.28 | 1.17 |
| steady-82-percent-loss | 4.39 | 0.85 | 0.91 |
| flapping-isolation | 3.64 | 0.80 | 0.79 |
| throttle-flapping | 3.26 | 1.49 | 0.35 |
| deaf-three-then-power-loss | 3.10 | 3.16 | 2.09 |
| deaf-three | 2.64 | 2.27 | 1.21 |
| starved-three | not run | 2.77 | 2.14 |
| deaf-in-turn | not run | 2.60 | 1.72 |
| deaf-neighbours | not run | 2.50 | 1.47 |

In the middle column, `deaf-three` and `deaf-in-turn` also broke the checker's rule on gaps. In the last, none does. The three attacks at the end were written by hand.

The player's tests of ordinary faults pass at their old bounds. `stutter.toml` at 30 appends a second has a longest wait of 0.49 s, where `c5c8c6f` has a gap of 15.3 s.

The search ran on the final code with `--span 15`, on a busy machine. That is far less than an hour on all cores, and its worst waits were still rising.

| mode | schedules | core-minutes | breaches | longest wait | the attack |
|---|--:|--:|--:|--:|---|
| hedged | 263 | 45 | 0 | 2.92 s | The links into the three carry 35 kbit/s, and all four sound replicas lose power for 0.4 s. |
| symmetric | 273 | 44 | 0 | 2.62 s, and **3.10 s** once shrunk | Two of the three are replaced, and all four sound replicas lose power for 0.5 s. |

## What went wrong

- **A debt that could not be paid.** The owed cut kept the lane of a member that had been removed, which no opening can name. That was nearly harmless while each heir had a whole timeout. With short turns the replicas
  hedged through one order after another, and the search found a wait of 2.8 s in its first eleven schedules.
- **A debt that was forgiven.** A replica that hedged alone saw its own proposal beyond the handover cover the debt, and started its timer again. So four replicas never hedged in the same slot. Slots beyond an undecided
  handover now pay nothing.
- **A peer's own slack was still part of its answer time.** It was bounded, but three deaf neighbours that had stuttered first cost it three times over.
- Leaving lagging voters out of those that a symmetric slot waits for changed nothing that we could tell from chance, and was not kept.

## What is left

We also drew 200 schedules from a narrower family, on versions close to the final one: three replicas become deaf, lossy or thin, with a blip elsewhere, and the worst were mutated.
In hedged mode the longest wait was 2.8 s. So the bound of 3 s has little margin there, and is not met in symmetric mode:

- **In symmetric mode, waits reach 3.9 s** on the final code, with three throttled replicas and a cut of two others. In the three traces that we read, a client at a sound site had moved to a throttled replica, and waited there for 1.7 to 2.5 s
  before it tried another. Slots took up to 2 s just after the cut, though only 2% needed a second round.
- **A blip that restarts all four sound replicas** is in the worst find of each search. They are down for up to half a second, wait out the start's grace, and only then begin their timers again.
- **A replica whose links have been lossy or thin for seconds can take 4 s to recover** once they heal. The waits that we traced were at its own site. If the load has ended by then, the checker reports a gap, since that site is sound again.
