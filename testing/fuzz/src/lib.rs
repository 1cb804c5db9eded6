//! Every decoder that takes bytes from the network or the disk, fed real bytes that have been mangled.
//!
//! Checksums are made good again, or little would get past them. Mangled bytes can be a well-formed lie,
//! and no replica is meant to survive a lying peer with the right answer. So a target asks only that
//! nothing panics, overflows, hangs or asks for absurd memory.
//!
//! A target is one case, with every choice left to its [`Dice`]. `cargo test` throws those from fixed
//! seeds; `cargo xtask fuzz` has libFuzzer load them.

mod archive;
mod consensus;
mod dice;
mod etcd;
mod follower;
mod port;
mod setup;
mod shortcut;
mod state;
mod storage;
mod transport;

pub use dice::Dice;

pub type Target = fn(&mut Dice);

/// Lists the targets, each with the number of seeds that its test runs.
macro_rules! targets {
    ($($module:ident::$name:ident: $seeds:expr,)*) => {
        pub const TARGETS: &[(&str, Target)] = &[$((stringify!($name), $module::$name)),*];

        $(#[test]
        fn $name() {
            (0..$seeds).for_each(|seed| $module::$name(&mut Dice::seeded(seed)));
        })*
    };
}

targets! {
    archive::archives: 10_000,
    consensus::messages: 600,
    consensus::records_and_checkpoints: 60,
    consensus::replayed_messages: 1_000,
    etcd::etcd_gateway: 1_000,
    etcd::etcd_grpc: 1_000,
    follower::feeds: 200,
    follower::notes: 5_000,
    port::grpc: 300,
    port::http: 300,
    port::errors: 5_000,
    setup::certificates: 2_000,
    setup::configurations: 2_000,
    setup::memberships: 5_000,
    shortcut::calls_over_udp: 2_000,
    state::commands: 2_000,
    state::rows: 20_000,
    storage::backups: 40_000,
    storage::old_backups: 20_000,
    storage::store_files: 60_000,
    storage::transfers: 15_000,
    storage::wal_marks: 10_000,
    storage::wal_segments: 60_000,
    transport::datagrams: 500,
    transport::sealed_packets: 500,
}
