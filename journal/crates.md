# Splitting the server and the storage into crates

**The problem.** `server` had 25,000 lines in one crate, and 176 constants in one file. In one release build on a shared
machine it took 155 s, and the link 107 s more. Any two people who worked on the data path would edit the same files.

**The decision.** The folders under `crates/` [show the architecture](../docs/architecture.md#the-repository). `server`
became eleven crates and `storage` four, along the borders that [a lint](module-order.md) already kept between their
modules. Each constant went to the lowest crate that uses it. Files moved unchanged apart from imports and visibility,
so git carried other people's open changes across.

Few borders needed code. Rust's orphan rule asked for two wrappers, `Identified` in `http` and `Handler` in `grpc`.
`TlsFolder` no longer knows the configuration, so that the port need not depend on `setup`.

| option | verdict |
|---|---|
| A crate for the store's transfers | Rejected. They use the store's files, index and rows, and the store holds their offers, so nearly all of it would become public. |
| A feature for the tests' `Caller::alone` | Rejected. A build of the binary and a build of the tests would then compile the port, and all above it, twice. |
| Fewer integration test binaries | Not tried. |
| An incremental `sim` profile | Chosen. Its cost at run time was not measured, so a benchmark should set `CARGO_INCREMENTAL=0`. |
| One core, not two, for each test of real processes in the quick tier | Chosen, since [they mostly wait](quick-tests.md). |

**Both targets are met.** They were a minute to build and test an edit to request handling, and five minutes for `cargo xtask test --quick`. All runs are on 32 cores, with everything else built beforehand.

| | 0.3.0 (`f901489a`) | 0.4.0 |
|---|---|---|
| Change one string in `appends/counting.rs`, and run `cargo nextest run --cargo-profile sim --test service appends::` | 658 s of processor, and 143 s on a busy machine (one run) | 70 s of processor, and **16 s** on an idle machine (two runs) |
| `cargo xtask test --quick` | Not timed. All its Rust tests took [501 s](quick-tests.md) at an earlier size. | **3 min 48 s** for 3,190 tests, on an idle machine (one run). Before the changes below, 5 min 15 s. |

The first row compares processor time fairly, and time on the clock only roughly. A build from nothing adds some minutes to the second.

The quick tier had come to include seven tests that run the last release. They built it, against their deadline, and in a fresh folder raced each other to unpack it: that run took 7 min 23 s, and one test failed.
They now run only in the full suite, as the tier's description always said. The rest took about 9,300 s on the clock but far less of the processor, so the tier now runs three tests for two cores, and starts the longest first. We did not time those changes apart.
