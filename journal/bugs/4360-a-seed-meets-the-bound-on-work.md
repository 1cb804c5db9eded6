# 4360: A seed meets the simulator's bound on work

**Open**, and not traced. **Found by** the simulator, in one of 1,050 fresh seeds.

**How it shows.** Seed 594610102471 ends with "a storm: 30000000 units of work". Three founders grow to six, in a chain, with a round trip and a jitter of 30 s and 1% loss. Slots are still applied and reads answered when it stops,
and catch-ups repeat until at least second 1,300. It does so at `8bd321c7`, by second 1,841, and in two builds with [the shorter path](../a-shorter-path.md), by 2,070 and 2,443.

It may be only the bound, or the same cause as that of [507](507-seeds-that-stalled.md). A replay takes eight minutes of one core, so it has no test.
