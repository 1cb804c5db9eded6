# Landing changes that move the simulator's histories

**The problem.** The simulator's tests play fixed seeds. Any change in what a replica sends, or when, gives every seed another history, so each such change is a new draw of some 5,000 runs. The new data path came in many
such changes, none followed by the whole simulator. [Eight tests failed at the end](data-path-measured.md#eight-of-the-simulators-tests-fail), with no commit known to pass.

| option | verdict |
|---|---|
| Each author runs the whole simulator before landing | It takes about 190 core-minutes, and eight authors shared 32 cores. |
| Run it without pause on the main branch | It would take over a third of the machine, and the main branch would still be red in between. |
| **Changes of history wait on one branch, which is run whole a few times** | Chosen. Other changes land at once, after showing that three seeds and one scenario print the same. |

## What the draws found

| draw | of 261 tests | what they were |
|---|---|---|
| After 534 to 536, 551 and 552 | 3 failed | A real race with a false report of a fork ([553](bugs/553-a-log-grew-after-it-was-checked.md)), a count of 8 where 10 were demanded, and an expected failure that now passed |
| After the policer, 553, 603 and 611 | 1 failed, and the expected failure was stopped | The policer's detector took two crawling links for a policer |
| After the slow disk's limits and the wider window for copies, in CI | None failed | |

So a draw fails up to three tests, and only one failure of the twelve was a regression. The rest were old bugs on rare paths, or tests at their margin. That makes the draws worth their cost, but each needs time for
a trace afterwards. Two finished cures wait for one: [518](bugs/518-a-catch-up-waits-for-a-hung-store.md), in the commit `092f0e73`, and [930](bugs/930-rounding-hides-a-queue.md). Land them together, and first.

## What went wrong

- **CI cannot share the machine.** Its simulations run at the lowest priority, yet each holds one of the runner's 32 places. Beside eight builds, 610 of 3,308 tests ended in 17 minutes. Without the simulator the others took 39.
  A draw took 29 and 59 minutes, against about 6 on an idle machine. We had planned four, and finished two.
- **An expected failure that tries seeds until one fails gets slow when its bug is cured.** One played eight in a row, for 34 minutes, before it said so.
- Three tests of real processes failed in that crowded run. Two were bugs ([900](bugs/900-woken-connections-waited.md), [962](bugs/962-a-refused-rollback-did-its-first-steps.md)).
  In the third, `a_large_value_reaches_hundreds_of_streams_that_stay_open`, the replica closed the connection in mid-frame at a load of 300. It may do so when a client reads nothing for 10 s. That this was the cause is a guess.

## Changed tests, and their second reading

Each was read by someone who had not written it.

| change | verdict |
|---|---|
| The simulated operator ends streams that keep a disk low (552) | Accepted. The manual asked for that step already, and a stuck store still fails. |
| The laggers' expected failure has a larger state | Accepted. But its ceiling no longer shares its load, and would fail with it. That stall is a known issue. |
| A clone's disk that still replays is held to the clone's log (553) | Accepted. It must have our log once it is verified. |
| More seeds are played until a count is reached | Accepted. The seeds and the count are the same. |
| Tests set `catch_up_bytes_min` to 0 (603) | Accepted. They keep exactly their old limits. But the default is then played only by the long runs and one test of the player. |
| Stale reads behind four laggers are expected to be answered | Accepted. All eight seeds passed, and one is kept. |
| The checker's `Conclusive` (920) | Accepted. It fails a run as `NothingLost` does. |
| Values that do not compress, in tests that need a backlog | Accepted. No assertion changed. |
| A mirror's test waits for the last command to end before it edits the files | Accepted. It adds a wait for a condition, and drops no demand. The failure that led to it was not reproduced. |
| A service's share of a nearly full history is 16 puts of 1,000, where the test demanded 25 | Accepted as a change of the rule, which no release had. It is a weaker promise: see [its reason](automatic-compaction.md#when-five-minutes-fill-the-quota). |

The sealed packets' cryptography and the overlapping of a commit's syncs were read too, with no finding.

## The last draw before 0.4.0

518, 1000, 1010, 1011, 1050 and the player's arrival times went in together, and all 264 tests passed. The draw took 20 minutes at a load of 200. [930](bugs/930-rounding-hides-a-queue.md) stayed out, since with its fix
the queue of copies that share a wire passes its ceiling in 6 seeds of 16, and not 3.

| changed test, read by someone who had not written it | verdict |
|---|---|
| The player keeps the arrival time of a paused replica's packets, and 503's expected failure then passes | Accepted, with the same limit. The shipped code takes those times from the kernel. So the model was corrected, and the product was not cured of anything. |
| The test of a hung disk sets the WAL's rate to 60 MB/s | Accepted. The rule now depends on that rate, and a new test has the others. At light load a hung disk stays first for 5 s, against a target of 2. |
| `a_bare_majority_commits_while_one_of_it_fetches_a_long_gap`, for an outside case that waited for a copy | Accepted. The replica now fetches that gap. The test fails without the fix of 1050, and allows an append 1 s. |
| 441's expected failure is a plain test | Accepted. It allows 3 detours, where it allowed 49. |
| The test of a survivor's order no longer says that a running replica adds no guesses | Accepted. That was the loss of 1075. It checks the same three commands, now also after a restart. |
| `tidy` finds an expected failure's name in the open bug's own file | Accepted. The known issues must link to that file. |
| A read at the old hosts of a move expects `UNAVAILABLE`, and not `FUTURE_POSITION` (986) | Accepted. It must still fail, and the other assertions stand. |
| The routers' recordings after 1000, the tests around 1040, and the independent check's one relay | Accepted. No seed, limit or rule changed. |
| The test of many keys also times overwrites | **Weaker, and mended.** The overwrites came before its only check, and hit the very batches that were sent at the kill. It now checks every key before them too. |

## Read by the independent tester

A model that wrote none of the product read these, each for a loss or a wrong answer, and for a test that had become easier.

| change | verdict |
|---|---|
| Two unit tests of `Remains` take the command out of a struct (1180) | Accepted. They assert the same. |
| The tests of lease timers take their chance from a fixed seed | Accepted. No assertion changed, but `replicas_share_the_expiries_of_leases_that_run_out_together` now meets one draw, where it met a new one in each run. |
| A trim asks the index under the readers' lock (1120) | No finding. It asks as of positions that a checkpoint has passed, and `superseded_at` now leaves out what is beyond the head. Its test gained an assertion. The world `busy-trims` was added for it. |
| Keys are looked up ahead, on other threads | No finding. Only the runs are searched, which cannot change within a slot. The memtable is asked first, and a result is used only for the very same key. |
| Counts and listings jump over deleted keys sooner (1170) | No finding. The ranges that may be jumped are the same. |
| A file's size and identity come from `statx` | No finding. Any failure falls back to the old call. |
| A purge keeps the batches that a live peer holds (1091), failed probes (1090), and the credit of earlier lanes | No finding. A replica keeps only what that peer keeps anyway, and drops it once the peer is silent. No rule of voting changed. |
| The new test of 1091 cuts for 2.5 s, where its draft cut for 5 s and failed | Accepted. The longer cut added the membership check's own wait of 2 s. The limit of 500 ms is the same, and its author measured 2,402 ms without the fix. |
| In the hour of endurance, an upgrade's own demands cover only the first 240 s | Accepted as **narrower**. They allow no refusal, which sites that are cut off later cannot meet. The upgrade must now end in that time, and the usual promises hold for the whole hour. |
| The crowd of writers gains a last phase, and its followers have other sources | Accepted. No assertion was dropped, and more followers than before lose a source in the earlier phase. |
| In one room, a large value enters the lane without waiting for a timer | No finding |
| 1180's second fix renames and widens two of its own new tests | Accepted. Each old case is still there, in the new terms. |
| Peers' outcomes answer the commands that a slow store has been given | No finding. They are believed by the same rule as before, and only for the very same part of a lane. The player's test now allows no late append, where it allowed 2%. |
| Followers leave a source that another has overtaken, and pages share their entries' memory | No finding. What a follower checks of a new source is unchanged. No old test changed. |
| Expiries are proposed in parts; heavy writers and detours; a link's outages | No finding. Each changes only when something is sent. An expiry names the renewals that it saw, so a late one is harmless. |
