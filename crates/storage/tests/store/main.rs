//! The store, held against a plain twin that keeps everything in memory.

mod backup;
mod bounds;
mod faults;
mod network;
mod reading;
mod transfer;
mod twin;
