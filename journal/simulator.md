# The simulator, and what it found

**The problem.** The consensus and the store each passed their own tests, but nothing ran them together under faults that
combine. [docs/simulator.md](../docs/simulator.md) says what now does.

## Choices

**One reference log, not a history checker.** The first replica to apply a slot defines it, and all else is compared with
that on the spot. It is stricter than linearizability (a slot counts before any client hears of it), and a failure points
at the event that caused it. A lost entry shows as a fork.

**The nemesis must know the promise.** Wiping a majority, or rolling back a disk of which nobody heard more, breaks any
system, so the simulator tracks which disks are whole and who has synced what it heard. It works that out from deliveries
and syncs, and not from the replicas' memory of them, or a bug in remembering would only mean fewer rollbacks. Writing the
rule down showed two limits that we had not stated: a repair lasts until its backfill ends, and a removed member may be
needed for a second longer. Both are in [the guarantees](../docs/guarantees.md).

**Cost.** Heartbeats dominate, and grow with the square of the cluster. The first mix took 0.15 to 0.2 core-seconds a seed,
and nearly half of one sample went on 6 seeds of 600. Making large clusters and long round trips meet seldom brought it to about 0.1.

**A plain search for the model check**, not `stateright`, because the gain lay in reductions of our own. With a restart
modelled step by step, two rounds did not finish in a minute. Counting whatever *any* unsynced register could decide is
stronger and far smaller: two rounds took 4 s. Three take 334,117 states hedged and 485,283 symmetric, summed over the
steps. The search takes the steps in order; at one round and one priority, a test checks that this loses no combination
of registers.

## Bugs

Two gave wrong answers or lost data, both in catch-up. The one fork is under [the long run](#the-long-run).

| bug | how often | why earlier tests missed it |
|---|---|---|
| **Acknowledged entries on no disk, though no disk failed.** A source named a head that it had not synced. The receiver jumped there and dropped its batches; the source crashed back and had to jump too | 1 in about 2,000 seeds | the store's tests never crashed a source, and had no consensus to drop anything |
| **A deleted key came back.** A lagging source sent a key whose delete it had not seen, and another source had forgotten the delete. The store's own tests found it at the same time | 2 in 6,000 | it takes two sources at different positions, one of them past its deletes |
| **A live majority hung for good.** A catch-up was never given up. The peer that had been ahead died, the rest decided the slots again, and each store went on waiting for another to get ahead | at least 4 in 2,000 | each part was right alone: the gap was in the driver between them. The consensus now says when to abandon one |
| A catch-up never ended, because a stopped source stayed first in line and named the same old head | about 3 in 2,000 | sources in tests either died or kept up |
| A catch-up never ended, because it asked only the members in an old configuration file | 1 in 2,000 | it takes a wipe after the members have changed |
| A removed member became first proposer, by a ranking made before its removal. Its cuts named a lane that the others refuse, and the slot stuck | 1 in 6,000 | a ranking is at most 100 ms old |
| Four of seven in a chain never committed, since none heard a majority. Registers are now passed on to a stuck peer | 6 in 200 | tests had cut replicas off, not links |
| A star stuck while its hub was behind, since nothing brought the open slot to a leaf. Questions are now passed on | 2 in 16,000 | it takes a catch-up that cannot finish, too |
| A replica whose command was larger than its peers' history caught up, submitted it again, and so on for ever | 1 in 16,000 | it needs a tiny `history_bytes` |
| With dozens of removed members still running, a report grew past its own limit and was refused | 1 in 16,000 | |

The last three and the old configuration have no test of their own, and a fix changes every seed's history, so the passing of their seeds afterwards
proves little. The evidence is that the long run has not shown them, apart from one more stuck star.

Reading the code beside the traces found one more: after 63 disks, a live member's mark could make way for a departed one's.
Mangled bytes with a good checksum found four panics in the store, and none in the consensus, the state or the WAL.

**A blackout made replicas copy state that they had.** Their WALs held the batches but not the decisions, so whoever had the
oldest checkpoint jumped to a peer's. Writing each decision to the WAL, with nothing waiting for it, cut the copies from 104
to 14 in 60 runs of seven replicas with about 500 crashes.

## The long run

140,000 fresh seeds, on five successive commits: five failed. We had aimed for 200,000, and ran out of time.

**Three seeds had a disk vote that had forgotten, and one of them forked the log.** In each, a disk was put back to a time
when its replica was the *only* voter. It asked a majority of the members it remembered, which was itself, and since all
of them had answered it skipped the grace too. A lone voter now waits out the grace, in which the later members can object.
That narrows the window and cannot close it: cut off, such a disk is just an honest cluster of one. So the guarantees now
say whose majority it is, and the nemesis counts the old disk's membership when it asks what the promise covers. That is a
weaker test than before, and these three seeds no longer do the rollback.

**One stuck as a star** (seed 2057619 at `87a7a46`). The hub's catch-up had aimed at the head of a peer that then died, and
refused the lower head of the other leaf, while the cluster could not get further without the hub. In a full mesh the others
pass any aim, which is why no test had met it. After 64 refusals in a row a catch-up now gives up its aim and what it has
received; the next time takes twice as many. With only that changed, the seed passes, and
`a_catch_up_settles_for_less_when_the_only_peer_at_its_aim_dies` fails without it.

**One lost retained entries** after a single emptied store (seed 2113367 at `2c68fe2`). The keyed state was right. A second
replica had jumped over those entries and not backfilled, so only the third held them. It then caught up from the repaired
one, which had forgotten some deletes, so it had to start from nothing, and threw away its own log with its old state. It
now keeps the log (`a_catch_up_that_starts_from_nothing_keeps_our_own_log`). It takes three catch-ups in a row, each
before the last one's backfill.

After those fixes, 25,000 more seeds passed (3,000,000 to 3,024,999, at `808a7b3`). The next 5,000 did not finish within four
minutes and are not counted: one core was still busy, as it once was with seed 2132778. We have not found out whether those
seeds are only slow.

## Where the simulator itself was wrong

- It demanded the whole retained log after any loss of a minority, which is the first of the two limits above. It now does
  not demand it in a run where a store was lost during a backfill, a bit flipped in a store, or a member was removed.
- It offered more load than a store with 512-byte replies could catch up with, and then called that stuck. Clients now back
  off at 100 waiting commands, and the last phase keeps its load only if peers keep a megabyte of log.

Both exemptions, and that of the lone voter, were too wide, and have been [narrowed](relaxed-tests.md).

## How sharp it is

We removed guards one at a time; [hazards.md](hazards.md) has the list. What we learned from those that survived:

- **A disk that forgets seldom forks the log.** With the detection of old disks removed, 2,000 seeds passed: the forgotten
  vote must be the one that a slot hung on. Checking the cause (it votes again) and not the effect fails within ten seeds.
- **A quiet replica was never quiet.** Heartbeats stay fast for 1.5 s after any work, and the phases followed one another
  sooner. Some runs now idle first.
- **Three recorders are too few for one mistake.** Keeping `prior` across a skipped step passed both the search and 2,000
  seeds. Random schedules of a single slot with more recorders catch it.
- Races deep in one slot stay rare here: counting a recorder twice forked 2 seeds in 2,000, and a handover value that
  differs between replicas none. The model check catches both at once, but it is handed those rules and cannot see whether
  the replica keeps them.
