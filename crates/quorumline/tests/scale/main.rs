//! Many clients of one kind on real processes with TLS. Each test checks every answer, kills a replica, and times another service's appends.
//!
//! The tests are small, and only the answers decide whether they pass. `cargo xtask scale NAME [SIZE]` runs one at any size,
//! and prints its figures last.

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;

mod audience;
mod deleted;
mod expiries;
mod followers;
mod keys;
mod leases;
mod locks;
mod quiet;
mod regions;
mod retries;
mod site;
mod watchers;
mod writers;

/// The clients share the cores with the nodes, and spent a quarter of their time in the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
