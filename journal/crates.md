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

**Not measured.** The targets are a minute to build and test an edit to request handling, and five minutes for
`cargo xtask test --quick`. There is no figure for either, before or after: the one run's results were lost.
