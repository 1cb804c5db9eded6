//! The store, held against a plain twin that keeps everything in memory.

mod backup;
mod bounds;
mod costs;
mod deleted;
mod faults;
mod helpers;
mod history;
mod meanwhile;
mod mirror;
mod network;
mod plain;
mod points;
mod purges;
mod reading;
mod retention;
mod slow_syncs;
mod spy;
mod transfer;
mod turns;
mod twin;
mod unordered;
mod used_files;
