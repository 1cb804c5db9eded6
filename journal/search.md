# A search for attacks by a minority

**Problem.** In `scenarios/stutter.toml` three replicas pause for ever longer, and so teach the other four to wait for them. No
seed and no world had found that. Seeds do not measure waits, and a world draws each of its faults by itself, so it never
builds one upon another. [The search](../testing/sim/README.md#the-search) breeds scenarios for the longest wait at the four sound sites.

## What it finds on `c5c8c6f`

No run was told of the stutter. The machine was overloaded, so a schedule took three to eight seconds of one core.

| seed | longest wait | after schedules | the attack | longest gap, as built and with the cap |
|---|---|---|---|---|
| 11 | 12.8 s | 459 | the three's links are throttled to 23 kbit/s, with pauses | not measured |
| 12 | 13.3 s | 283 | their links are throttled to 10 kbit/s for 39 s, and two are then wiped | 8.9 s, 0.4 s |
| 13 | 9.4 s | 171 | they lose 99% of what they send, for a fifth longer each time | 6.0 s, 0.4 s |
| 14, symmetric | 12.3 s | 200 | 81 short cuts, and throttles that grow longer | 7.4 s, 0.6 s |

The last column replays each find with `Link::slack` capped at 250 ms, an experiment that tells whether a find has the stutter's cause.
They have. Seed 13 found the stutter's shape too, with loss in place of pauses. The others found a shorter way: a thin link stutters by itself, and needs
no fault at the sound sites. Growing pauses with a blip, as in `stutter.toml`, reached only 4.8 s (0.8 s with the cap) in the few hundred schedules that a run had.

Two earlier versions of the search each had one run. Seed 1 reached 9.7 s after 542 schedules, by throttling. Seed 2 reached 6.0 s after 367, and
was stopped without further progress.

The cap does not cure these:

| wait | the attack |
|---|---|
| 6.0 s | The four sound replicas are killed for half a second while the three's packets are seconds late. |
| 2.6 s | What is sent to the three is held for 3.5 s, while they are still heard. Nothing commits for 2.5 s. |

## Choices

**A gene is described from its last repetition backward**, and times count from the blip. Counted forward, any change to a growth factor would
move the last and longest repetition away from the blip, and nearly every such mutant would be useless.

**An archive of niches, and no generations.** Runs differ more than tenfold in cost, so threads would wait at the end of each generation. The price is
that a search repeats only on one thread. Each find replays exactly.

**A runner-up in each niche.** The tests have a made-up system, on which the search must reach 15 s. With one schedule for each niche, ten seeds needed 496 to
3,350 schedules, but for one that had not got there in 8,000. With half of the children bred from the latest schedule that came within a tenth of the best, twenty seeds needed
333 to 1,579.

**Doubting each kind of fault.** At first a schedule with more kinds of fault had only to be a tenth worse. Chance moves a wait by more than that, so with seed 1, five of the
six worst niches held one attack, with different faults that did little or nothing. Now the margin is a quarter, and a schedule that is picked is first played without each of its kinds.

**Progress is owed only at the sound sites.** The first run reported a broken promise: a client at one of the adversary's sites, behind links of 5 kbit/s, got no answer.

## The cost of a run

I expected a light load to make runs nearly free. It does not: a simulated second of seven replicas costs 0.08 s of a core at 7 appends a second, 0.17 s at 200 and 0.46 s at 1,000.
So the search plays a heavy load less often, in proportion to its cost.

I also expected the player's own parts to be the cost of a world. The profile of world 9017 is flat, and is mostly shipped code, seven times over. The checker takes 2% and the simulated disk 1%.

| tried | result, with the same output |
|---|---|
| Repairs computed in blocks of 128 bytes; no reference counting in the walk over the open slots; a first buffer of 64 bytes for encoding | 15 s of world 9017: 22.2 to 20.9 core-seconds. `stutter` at a light load: 13.6 to 9.9. Kept. |
| The allocator never gives memory back | 24.4 to 24.9 core-seconds |
| No huge pages | 24.4 to 28.0 core-seconds |
