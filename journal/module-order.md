# The server's modules depend in one direction

**The problem.** The server's files were small, but none could be read without the others. The service held an enum of the two roles, and so imported the
engine and the follower, while the follower imported the service. The engine counted its events in a type from the monitoring module, which read
the engine. The data folder, at the very bottom, imported the engine for its error type.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Write the order down | Nothing had kept it so far. |
| A crate for each layer | Cargo would enforce it. But it makes five more crates, each with one user and a public interface, and says nothing about the files inside one. |
| **Break each cycle, and let a lint find the next** | Chosen. |

The service now states what it needs as a trait, `Role`, which the replica and the follower each implement. That is a call through a pointer for each
request, which we did not measure. Errors, failures and metrics moved down to the lowest module that uses them, and the port, which knows nothing of the API,
left the service. `docs/architecture.md` lists the crates that those modules have become.

`cargo xtask lint` parses each crate, follows re-exports to the definitions, and fails if files or sibling folders form a cycle. It sees only what a file
names, so it misses a method that is called on a type which the file never names. Crates that still have cycles are listed in `testing/xtask/src/tidy.rs`, and that list may only get shorter.
