//! Scenarios on a virtual clock. Their waits are the same on every machine, so tests can assert them.
//! `--nocapture` prints the figures.

mod admission;
mod case;
mod itself;
mod sessions;
mod search;
mod subscribers;
mod waits;
