//! Scenarios on a virtual clock. Their waits are the same on every machine, so tests can assert them.
//! `--nocapture` prints the figures.

mod absences;
mod admission;
mod attacks;
mod case;
mod chain;
mod costs;
mod full_wires;
mod itself;
mod lagging;
mod limits;
mod policers;
mod restarts;
mod search;
mod sessions;
mod stalls;
mod starved;
mod subscribers;
mod thin;
mod waits;
mod wires;
