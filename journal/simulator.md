# The simulator, and what it found

**The problem.** The consensus and the store each passed their own tests, but nothing ran them together under faults that
combine. [docs/simulator.md](../testing/sim/README.md) says what now does.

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
minutes and are not counted: one core was still busy, as it once was with seed 2132778.

## The seeds that did not end

**They were a storm of empty slots, in the product.** A first proposer leaves out of its cut a batch that has not yet spread,
but still took that batch as a reason to open a slot. So it opened slot after slot, up to 1,024 in each era, and every tick
walked them all. With no slot spacing, seed 2132778 took 315 s, and 8 s once fixed; three more in 120,000 had the same cause or
the same cure. With the default spacing it meant a needless slot and sync every 4 ms
(its test is now `the_first_names_a_lane_that_spreads_badly_only_as_far_as_its_peers_hold_it`). Earlier tests missed it because every promise was kept, and
nothing judged the cost. Seed 1606 is only slow: its round trip is 30 s, and heartbeats go on meanwhile.

A run now fails after 30 million units of work. Counting events and messages alone was our first try, and useless: the storm
made 2.7 million, and an honest run on the slowest network 10.7. So each open slot that a tick looks at counts too. With the
fix taken out, seeds 2132778, 3026542 and 3027738 each fail on that bound.

## The second long run

The sharper simulator (below) and the narrower excuses found these, in about a million seeds on successive commits.

| bug | how often | why earlier tests missed it |
|---|---|---|
| **A majority hung for good.** A catch-up took its head from one peer and entries from another, whose horizon was past that head and which then died. No round could be exact, yet no reply counted as a refusal (`a_catch_up_settles_for_less_when_the_peer_that_left_out_entries_dies`) | 1 seed | in a mesh the head soon passes any horizon |
| An emptied replica asked for ever the removed members in its old configuration, whose stores were empty too (`an_empty_store_turns_from_the_peers_in_its_configuration_to_one_that_is_further`) | 1 seed | it takes three wipes, and the removal of every other founder |
| A relay that waited for room on a link still counted as work, so a bare status left at every slot spacing: with none, 4,000 a second (its test went when relays were rewritten in `a899b6e`; the seeds' bound on work remains) | 2 in 590,000, by the bound on work | it breaks no promise, and the default spacing hides it |
| **Entries lost by a removal**, past the first version of [the new guard](skipped-entries.md). It took a leaver that it had not yet heard for dead, or the last of two voters jumped while the change was on its way | 3 seeds | removals had been excused |
| **A new cluster forgot its founding, and hung for good.** A store that had synced no slot caught up from an emptied one, since any other head at slot 0 would do (`a_store_at_the_start_of_the_log_does_not_copy_an_emptied_one`) | 1 in 300,000 | it takes a wipe before the others' first checkpoint |
| **Entries lost by two removals in a row.** The second went by a report from just before the last member had jumped (`a_store_that_was_whole_before_the_members_last_changed_must_say_so_again`) | 1 in 300,000 | a report is at most 100 ms old |

The last two were all that failed of 300,000 seeds at `631c94a`. With them fixed, 600,000 fresh ones passed at `0bdba42`.

Two more came from asking what the documented limits really covered: [skipped entries](skipped-entries.md), and this one.

**The lone voter's grace guarded nothing.** In the simulator a peer's packet reaches a restarted replica at once. A real one must
first dial again, about once a second, and the old disk knows nobody to dial. So on a healthy loopback it took appends
after 400 ms and forked the log in 7 runs of 10. It now waits eight graces
(`a_disk_from_when_it_was_the_only_voter_hears_from_the_later_ones_before_it_votes`), which costs a cluster of one 3.2 s at
each start. Cut off for longer, it still cannot be told from an honest one; nothing on its own disk could tell it.

Two more bytes in a report made `a_burst_that_overflows_every_link_is_soon_forgotten` fail, at 420 ms against 400. So did 3 of
12 seeds: the test had passed by luck. While all links overflow every lane is distrusted, which is ignored; as the distrust ran
out, the last two lanes paid a round trip for a second. All are now cleared together, and the 12 give 282 to 287 ms.

## Where the simulator itself was wrong

- It demanded the whole retained log after any loss of a minority, which is the first of the two limits above. It then did
  not demand it in a run where a store was lost during a backfill, a bit flipped in a store, or a member was removed. That
  excuse [hid a real loss](skipped-entries.md).
- Its followers went on choosing among dozens of removed replicas after the chaos, and one took 93 simulated seconds to come
  upon a member. Once healed they now choose members.
- The check of retiring knew only the members that some store had applied, and raised three false alarms.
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

**Checking causes did more than crueller schedules.** [Four planted mutants](mutants.md) had passed 2,000 seeds. We added faults that
wait for a moment of the protocol, and short contended runs; and `witness.rs`, which checks what agreement rests on. The table gives
the seeds run until the first failure, one try each.

| mutant | before | new schedules | and the witness |
|---|---|---|---|
| It takes news into its registers before its disk is vouched for | passed | passed | 7 |
| The WAL may be trimmed past a live register | passed | passed | 15 |
| A disk that forgot takes a new ID, but no new run | passed | passed | 17 |
| Retiring waits for one store more than a majority | passed | passed | **passed** |
| Retiring waits for one store fewer | 13 | 87 | 2 |
| Each replica makes its own handover value | 18 | 3 | 3 |
| A catch-up skips any entry | 154 | 1,923 | 3 |

The one that passes costs only memory, and only while a replica is behind; a unit test holds it. Of 622 mutants in the consensus,
150 seeds killed 255 before and 270 after, counting 9 and 12 that ran out of time. Three of the new kills are forks. Short runs and a
better allocator brought a seed from about 0.09 core-seconds to 0.07.

## One more, after 870,000 seeds

Seed 21831689 shrank two replicas to one while that one was far behind. It caught up from the leaver and skipped entries that the leaver
had trimmed. Only a peer's "trimmed" ever closed such a hole, and it had no peer left, so it reported them missing for ever. Nothing within
retention was lost. A store now drops a hole once what follows it is enough for retention. Every earlier test of holes had a peer to ask.

After that fix 252,000 fresh seeds passed at `f26f795`, and 260,000 at `88b654b`, with the new rules for torn and orphaned lanes.

## Seeds that fail for the simulator's own sake

The simulator is unchanged, so these fail at `d4c6884`. [Seed 91048094](bugs/deletes-busy-beside-other-files.md) is another.

- **93003788** has round trips of 30 s. A minority's link delayed one request of a copy by 9,006 s. The server would have given up on it and asked again, but the simulator's driver has no such timeout.
  Commits went on, and the copy ended. By then the heartbeats had nearly used up the run's bound on work.
- **93008933** has one replica, whose disk stays low beside other files. The operator removes those only if the log is within two units of its retention. The oldest segment was a single request of over two units,
  which [trimming may keep](../docs/architecture.md#storage). Once the files are removed, writes resume and the seed passes.

These fail at `f468917`. Each passed after a trial change to the simulator alone, which was not kept.

- **97020709** is like 93003788, and **97028843** and **97048842** are like 93008933.
- **97020092** lets a rolled-back replica hear only its witness, which is then removed.
- **97018699** has an operator whose batch of deletes gets `DISK_FULL`, and who then deletes one key at a time, too slowly for the phase. Whether that batch was rightly refused was not checked.
