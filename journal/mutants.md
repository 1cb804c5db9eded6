# Mutation testing

**The problem.** The tests passed, but would they notice a guard gone? We broke all of the consensus, state and storage code,
in 2,878 small ways, to see. **No bug in the shipped code came to light. Large gaps in the tests did.** 86 mutants are still
alive, [each with its reason](../testing/mutants/survivors/README.md). [How to run it](../testing/sim/README.md#mutation-testing).

## Counts

| code | mutants | alive before | alive now |
|---|---|---|---|
| `consensus` | 1,715 | 650 | 47 |
| `state` | 253 | 3 | 2 |
| `storage`: the store | 834 | 254 | 34 |
| `storage`: the WAL and the real disk | 76 | 6 | 3 |
| all | 2,878 | 913 | 86 |

"Now" is the code of `6126b0e`. "Before" is the second pass's first run, on 2,711 mutants, with the crates' own tests and seeds but without the slow judges
(`tests/waits.rs`, the model check, the named simulator tests, the consensus's garbage). So it overstates what the whole suite
missed, most of all for delays. We answered with about 170 tests, which take a few seconds together.

Of the 86, 31 do the same as the code, 27 move a limit by one, 26 do needless work and 2 disarm an assertion.
The reasons are one reader's; the tool checks only that the list is complete and that no test contradicts it.

## How, and what else we tried

| option | cost | |
|---|---|---|
| A build for each mutant, as cargo-mutants does it | over a minute of building for each | not tried |
| One build with a switch, and a shell loop | every survivor runs every test | the first pass; it reached 1,096 mutants |
| The same, but a first run notes which mutants would change a value in which test; only those tests judge, cheapest first | over 400 core-seconds for a survivor in the consensus, nearly all in the slow judges | stopped |
| The same, and a mutant with a reason skips the slow judges | five minutes on 32 cores | **chosen** |

To see what the skipping hides, the slow judges once got all 90 survivors of the time. They killed none that has a reason.

**A kill by a seed is not worth much.** Any change gives every seed another history, and mutants that one commit's seeds killed
were alive at the next. So we also ran without the simulator and the fuzz targets, found 65 more alive, and gave nearly all a unit test.
Among them were a sync taken to cover a later write, a vote counted in another era, and a forgetful disk's mark.

**Nor is every timeout a kill.** A listing that went on after its page was full was only slow: it counted as hung in one run and
survived another. It has a test now. We read the 60 that hung at `0bdba42`: each is a loop without end, a deadlock or a catch-up that does not converge. 61 hang now.

## What the tests had missed

| where | what could go unnoticed |
|---|---|
| Reading | a page's limits on count and bytes; a listing whose position expired on the way; applying that waits for a reader's disk |
| Recovery | a crash's litter never removed; a restore that names its files before they are durable; a failed store that goes on applying |
| Upkeep | a scrub that never gets past its first mebibyte, or reads everything at once; deleted rows kept for ever; any limit on the memtable |
| Transfers | a reply of any size; any number of requests; installing into a store that has moved on; a tail that overlaps our own log |
| Delays | most of when to hedge, whom to ask, when to relay and how to rank. These now have tests to the millisecond |
| Messages | the bounds on their lists |
| The real disk | the outer names of several new folders going unsynced. No test can cut a real file system's power, so the sync is now an argument that a test can watch |
| Later fixes | five mutants outlived the unit tests: when an heir's time begins (two), forgetting a burst, a relay asked for in another lane, and the exact size at which a hole goes |
| The first pass | a discard that left its flag behind, so that every later start would empty the WAL; a whole record behind a torn one coming back; a lease's end deleting other leases' keys; acquiring a lease without the right to |

The first pass left 14 gaps "which cost time and no answer": stalls, backers in a new era, relayed batches, measured rates. All are closed.

**A wrong guess.** We expected the simulator to kill whatever bears on safety. In the first pass, 260 more seeds killed only 9 of 30
survivors that looked dangerous. Then six got all 2,000 seeds that every change must pass:

| mutant | 2,000 seeds |
|---|---|
| A replica's mark never counts its new votes | killed by seed 283 |
| It backs an opening whose batches it lacks | killed by seed 598 |
| It takes news into its registers before its disk is vouched for | **passed** |
| The WAL may be trimmed past a live register | **passed** |
| A disk that forgot takes a new ID, but no new run | **passed** |
| Retiring waits for one store more than a majority | **passed** |

A passing sweep says little about any one guard, so each has a test of its own. The model check passed 18 of 27 such survivors in
`slot/`: it asks only for agreement and for no dead end, and so accepts a fast path that needs one vote too many.

**Not mutated:** arithmetic other than `+ 1` and `- 1`, constants, patterns, the order of statements, a call that is a function's
result, the simulated disk, and every other crate.

## Tests that their authors changed after a failure

Someone who wrote none of them looked again.

| test | verdict |
|---|---|
| The log's size during a long catch-up | The bound had a whole retention of slack. The source must now hold exactly as much as a twin that serves nobody. |
| The intruder's connection ID | Right, but it then never tried a bulk connection. Each intruder now tries both kinds. |
| A long message on a thin link | Right: the old count included what was in flight from the calm. 24 get through, so it now asks for 20, not 10. |
| The cap on the simulator's chaos | It hides no failure. The 11 seeds below 2,000 with a 30 s round trip all pass without it, one after 126 core-seconds. |

## After the split of the consensus

The split into agreement and strategy deleted the consensus's unit tests. Those of agreement were written again against the new
crate, and those that need both are in `crates/core/replica/tests/together`. We then broke agreement in 1,212 ways, judged only by those
tests and `testing/sim/tests/trust`, with no seed. 81 mutants lived. Most of them were in code that the old tests had never covered:
the gate, the comparison of logs and the backstop. They have tests now. With the new flow control there are 1,253
mutants, of which 1,206 fail a test, 22 hang one, and 25 have a reason to survive.

The strategy is no longer mutated, and has no unit tests: it decides no answer, and the simulator measures it. So the old tests that
pinned its delays to the millisecond are gone, with those of the rate controllers. The state and the storage were not mutated again.
