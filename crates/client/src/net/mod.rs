//! The client's I/O: a [`link`] task for each replica, and one [`driver`] task that runs the router.

mod assembly;
pub mod driver;
pub mod endpoint;
pub mod feed;
mod first_cluster;
mod fragments;
pub mod gate;
pub mod history;
pub mod inbox;
pub mod input;
pub mod link;
mod listener;
mod packs;
mod refusals;
mod splice;
mod trust;
mod woken;
