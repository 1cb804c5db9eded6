# Mutation testing

The simulator passed, but would it notice a guard gone? We broke the code in 1,096 small ways to see. **No bug in the
shipped code came to light. Large gaps in the tests did.** 52 mutants are still alive, and each is listed below.

## How

A build for each mutant, as cargo-mutants does it, would have cost far more than the tests. `crates/mutants` compiles
them all in at once, and a variable picks the live one. It forces conditions, drops operands of `&&` and `||`, moves
boundaries, swaps `min` and `max`, drops `+ 1` and skips statements. It does not touch other arithmetic, constants,
`if let`, or the order of statements.

```sh
git clone . /tmp/mutated && cd /tmp/mutated                     # it rewrites files in place
cargo run -q -p quorumline-mutants -- crates/consensus/src/slot/{proposer,register}.rs > mutants.txt
judge="cargo test -q -p quorumline-consensus --lib"             # or any other test, or a run of seeds
$judge && while read -r id what; do
  (ulimit -t 60; MUTANT=$id $judge >/dev/null 2>&1) && echo "alive: $id $what"
done < mutants.txt
```

## Counts

| code | mutants | first judge | alive after it | alive now |
|---|---|---|---|---|
| `slot/` | 67 | 100 seeds | 27 | 1 |
| `replica/{recorder,identity,retire,apply}.rs` | 261 | 100 seeds | 167 | 13 |
| `lane/held.rs`, `peer/{marks,backers}.rs`, `cut.rs`, `checkpoint.rs` | 173 | 100 seeds | 96 | 6 |
| `replica/{walk,receive,start}.rs`, `lane/own.rs`, `wal.rs`, `members.rs`, `era.rs` | 275 | 100 seeds, and the tests written for the rows above | 156 | 26 |
| all of `state` | 252 | its own tests | 71 | 3 |
| `storage/src/wal` | 68 | its own tests | 13 | 3 |

The fourth column overstates what the whole suite missed. The 100 seeds were the *cheapest* of the first 400, to fit
the time, and other crates' tests were not run. A mutant that ran into a limit on CPU time counts as killed; 25 did.
Eight in the fourth row were killed by `tests/waits.rs`. Nearly all the others that died later did so by new unit tests.

**Not mutated:** the rest of the consensus (proposing, ordering, sending, status, fetching, relaying, links, messages),
the store, the transport, the server, followers and clients.

## What we learned

We expected the simulator to kill whatever bears on safety. So we gave it more seeds on 30 survivors that looked
dangerous: 260 more killed only 9. Then six got all 2,000 seeds that every change must pass:

| mutant | 2,000 seeds |
|---|---|
| A replica's mark never counts its new votes | killed by seed 283 |
| It backs an opening whose batches it lacks | killed by seed 598 |
| It takes news into its registers before its disk is vouched for | **passed** |
| The WAL may be trimmed past a live register | **passed** |
| A disk that forgot takes a new ID, but no new run | **passed** |
| Retiring waits for one store more than a majority | **passed** |

Presumably each needs several faults within a narrow window, or only costs time. Either way, a passing sweep says
little about any one guard, so each now has a test of its own in `replica/tests`.

Of the 27 survivors in `slot/`, the model check killed 7, ran out of its time on 2 and passed 18. It asks only for
agreement and for no dead end, so it passes a fast path that needs one vote too many. Unit tests now kill all
but one of the 27.

The worst gaps elsewhere, by the crates' own tests: a discard that left its flag behind, so that every later start
would empty the WAL; a whole record behind a torn one coming back; the two marks not taking turns; the machine's
position missing from a checkpoint's rows; a lease's end deleting other leases' keys; acquiring a lease without the
right to. And in the consensus, a sync taken to cover one record more than it did.

## The survivors

The same behaviour (18):

| where | mutant | why |
|---|---|---|
| `proposer.rs` | no `own.step >= ROUND_ONE` | only such a register has a best |
| `recorder.rs` | a hedge needs no `step == OPENING` | only such a register has no first |
| `recorder.rs`, `marks.rs`, `retire.rs`, `apply.rs`, `start.rs` | five of `>` to `>=` | an equal replaces an equal |
| `held.rs`, `cut.rs` | the boundaries in `gaps` and `count` | an empty gap; an earlier arm |
| `held.rs` | no `index < lane.dropped` | the test beside it implies it |
| `cut.rs` | no shortcut in `merge` | `extend` does the same |
| `era.rs` | an era's ID hashes `number` | it is only a name |
| `receive.rs` | no `*id != from` | a peer never misses itself |
| `codec.rs` (state) | a string may not end the input | another field always follows |
| `account.rs` | `true` is forced to true | |
| `recovery.rs` | two of `<=` to `<` | a mark always covers a record |
| `apply.rs` | no `checkpoint.known` in `restore` | one list of contacts replaces another; the same if they are equal |

A limit moves by one (7): two in `retire.rs`, and one each in `held.rs`, `wal.rs`, `receive.rs` (patience), `own.rs` (the
flush) and the WAL's segment size.

More work, or a needless message (13): four in `Recorder::deliver` look at a slot again; four in `walk.rs` treat a
decided slot as open or our untouched register as heard; three in `receive.rs` pass on a question or register that
nobody needs; `own.rs` ends a full batch with a continuation; `account.rs` writes an unchanged row.

**Real gaps, which by our reading cost time and no answer (14).** No test that we ran holds these:

| where | mutant |
|---|---|
| `identity.rs`, `apply.rs` | `change_members` and `restore` don't set the clock (2) |
| `walk.rs` | a backer's own status is ignored outside the era in force (2); we wait for a voter that has backed (1) |
| `receive.rs` | backers move to a new era only when we apply (1); a peer's `working` is ignored (2); batches are counted as direct or relayed wrongly (3) |
| `receive.rs`, `wal.rs` | the lanes' rate and the time of a sync are measured wrongly (3) |

Of the 52, ten were also given to `tests/waits.rs`: five passed it, and five runs were stopped unfinished.

## Tests that their authors changed after a failure

Someone who wrote none of them looked again.

| test | verdict |
|---|---|
| The log's size during a long catch-up | The bound had a whole retention of slack. The source must now hold exactly as much as a twin that serves nobody. |
| The intruder's connection ID | Right, but it then never tried a bulk connection. Each intruder now tries both kinds. |
| A long message on a thin link | Right: the old count included what was in flight from the calm. 24 get through, so it now asks for 20, not 10. |
| The cap on the simulator's chaos | It hides no failure. The 11 seeds below 2,000 with a 30 s round trip all pass without it, one after 126 core-seconds. |
