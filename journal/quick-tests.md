# Running the tests side by side

**Problem.** From a fresh clone the tests took 16 to 19 minutes on 32 cores. Every stage waited for the one before, and `cargo test` ran 53 binaries in turn, each as long as its slowest test.

**What we measured.** We timed each of the 1,724 tests in an optimised build. Together they need about 5,500 s of processor, or three minutes of 32 cores.
The simulator's seeds and player take 3,800 s of that. The tests of real processes take 1,500 s, but about 3,300 s on the clock, since they mostly wait.

**Decision.** nextest runs each test as a process, beside the other languages' tests and the outside checks. The lints run beside the build.

| option | verdict |
|---|---|
| Optimise the `dev` profile | Every edit would pay for it. A profile `checked` has full optimisation and every assertion. It takes 35 minutes of processor to build from nothing. |
| Optimise only the simulator's package | Its time is spent in the crates that it drives. |
| Give each sweep of seeds all cores, alone | The process tests then leave the cores idle. |
| **Run simulations at the lowest priority** | Chosen. Their clock is virtual, so they fill what tests with deadlines leave. A process test counts as two cores, and a lab run or a flood as four. |
| Retry tests that fail | It would hide what fault tests are for. |

**Result.** 1,880 tests ran in 501 s, on a machine that had other work too. We have no figure for each change alone.

**What sharing a process had hidden.** The floods took turns by a mutex, and are now a group of two at a time. The conformance tests built the Go adapter once, and now take turns by a file lock.

**A wrong step.** A `ruff.toml` beside the scenarios failed the test that takes every TOML file there for a scenario.

**Not tried.** A machine of four cores. The Rust tests did pass on eight cores that other work shared, in 25 minutes.
