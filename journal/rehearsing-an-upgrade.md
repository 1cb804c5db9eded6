# Testing an upgrade before there is a release to upgrade to

**Problem.** Release 0.2.0 supports one cluster version. Whether it can work beside 0.3.0, be rolled back to, and refuse a raised
cluster is decided by code that ships now, and that nothing would run until it is too late to fix.

**A made-up next release** supports one more version. That changes the ALPN names, the first byte and the fields of statuses, reports and
WAL records, the layout of commands, and the store's manifest.

| how to build it | cost to CI | verdict |
|---|---|---|
| A `--cfg` flag | Every crate and dependency is built twice | The simulator could not run two releases in one process. |
| A cargo feature that changes the supported range | Every crate of ours is built twice | The same, and cargo's unification of features could turn the real binary into it. |
| An environment variable | Nothing | Users could reach it. |
| A feature that only compiles the formats in, and a switch that an example binary calls | One more link, about 2 s | Chosen. `cargo build` and `cargo install` leave the feature off, and the shipped `main` never calls the switch. |

The old release of these tests has the new formats compiled in, but each decoder asks whether the running release supports a
format before it reads it. The simulator sets the switch for its thread around each replica's turn.

**What such a test cannot see.** Both releases come from one source. If a format changes under its old number, they change alike and
still agree. Golden files catch that. Lists of sample values would miss each new variant, so a small serde decoder makes the samples
up from the types. Rules are pinned by 4,000 commands against tiny tables, for each command version. The results of versions 1 to 4 were
recorded with the state machine of 0.1.0 itself. The first workload was poor: 46% of its commands were refused as too old, and 8% wrote anything.
With identities that are renewed, 24% write, and every outcome that 0.1.0 has occurs.

**Wrong guesses in the lab.** Its `upgrade` command first recorded each restart as a kill. The lab counts a killed replica as absent for
a while after its return, so three quick restarts in a row looked like a lost majority, and 2,098 of 4,095 appends were excused from the figures.
A planned restart must excuse nothing, so it is no longer recorded as a fault.

**Runs of `upgrade` under `weather`**, with seven replicas and fourteen followers for 240 s. All shared 32 cores with other work, at load
averages of 50 to 145, so none is a measurement.

| load | result |
|---|---|
| a tenth, on a shared disk | None of 119,980 appends unanswered, but a gap of 764 ms. Restarts still counted as kills. |
| a tenth, in memory | No verdict: the first roll did not end. A follower had copied only 42 entries by the first restart. |
| a tenth, in memory | Passed: none of 119,980 unanswered, and a longest gap of 336 ms. The raise came at second 80. |
| full, in memory, retaining 200 MB | Failed: 15,964 of 1,199,505 unanswered, a gap of 1.7 s, and followers fell behind the retention. The cluster collapsed from second 192, after the raise at 171. The lab's own requests were 1.5 s late at p99, so starvation is the likely cause. No run without an upgrade was made beside it. |

**On an idle machine the full load passed**, in one run at `11c5ef0c`: none of 1,199,505 appends unanswered, a longest gap of 61 ms, a p99 of 384 ms, and every promise kept.

**Seen to fail.** Eight faults were planted in the state machine one by one, among them the old skip, a lenient row decoder, a raise that
needs only one member, and a changed constant. A test caught each. Three more were planted together: writing the next formats before the raise,
admitting a peer that is too old, and a follower that ignores the version. The simulator's test and the three process tests that were run then failed.
