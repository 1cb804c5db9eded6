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
