//! Each part of the strategy, driven by hand in a [`Scene`]. Times are in milliseconds.
//!
//! No mistake in these parts can give a wrong answer, and most cost too little for a simulated cluster to show.
//! So these tests pin the exact millisecond at which each rule acts.

mod cadence;
mod catch_up;
mod fetch;
mod full_wires;
mod hedge;
mod lagging;
mod open;
mod order;
mod peers;
mod relay;
mod requests;
mod retry;
mod scene;
mod spread;
mod supply;
mod whole;

pub(crate) use scene::ms;
use scene::{RETRY_DELAY, SLACK, Scene};
