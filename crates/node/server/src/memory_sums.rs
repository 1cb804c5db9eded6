//! Adds up the bounds of all of a replica's crates, and compares the sum with the default memory limit.

use quorumline_engine::limits::INBOX_BYTES_MAX;
use quorumline_host::limits::{CONNECTIONS_BYTES_MIN, MEMORY_BYTES_DEFAULT};
use quorumline_setup::limits::RETAINED_BYTES_DEFAULT;
use quorumline_state::limits::{LEASE_TABLE_BYTES_MAX, RIGHTS_BYTES_MAX};
use quorumline_store::Limits;

use crate::limits::DENIED_BYTES_MAX;

const MIB: usize = 1 << 20;

/// A replica of seven that is short of memory, with every table and queue full at once.
fn bytes_that_cannot_be_given_up() -> usize {
    use quorumline_flow::limits::{ADMITTED_BYTES_MAX, KEPT_BYTES_MAX, LINK_BYTES_MAX, QUEUED_BYTES_MAX};
    const ROW_OVERHEAD_BYTES: usize = 256;
    let store = Limits::new(RETAINED_BYTES_DEFAULT);
    let tables = store.machine;
    let parts = [
        ("the program, its stacks and its sockets' buffers", 48 * MIB),
        // The store keeps each table a second time, as encoded rows. A lease's own key is in two of them.
        ("leased keys", 3 * LEASE_TABLE_BYTES_MAX),
        ("outcomes", tables.outcomes_max * (40 + 20)),
        ("clients", tables.clients_max * 2 * ROW_OVERHEAD_BYTES),
        ("rights", tables.services_max * 2 * (RIGHTS_BYTES_MAX + ROW_OVERHEAD_BYTES)),
        ("deleted rows", store.deleted_rows_max * ROW_OVERHEAD_BYTES),
        ("the store's tail", (store.unwritten_bytes_max / 8 + store.tail_bytes) as usize),
        (
            "the store's index",
            2 * store.memtable_bytes as usize
                + store.latest_bytes() / 8 * 9
                + store.cached_nodes * store.index_node_bytes,
        ),
        ("every voter's lane", 7 * ADMITTED_BYTES_MAX),
        ("the links' symbols", KEPT_BYTES_MAX + 6 * LINK_BYTES_MAX),
        ("appends that wait for the lane or a barrier", 2 * QUEUED_BYTES_MAX + DENIED_BYTES_MAX),
        ("the client port", 2 * CONNECTIONS_BYTES_MIN),
    ];
    let total: usize = parts.iter().map(|(_, bytes)| bytes).sum();
    let table = parts.map(|(part, bytes)| format!("{:4} MiB  {part}", bytes / MIB)).join("\n");
    println!("{table}\n{:4} MiB  in all", total / MIB);
    total
}

/// A copy's buffers, and the batches that cannot be applied yet.
fn bytes_while_behind() -> usize {
    use quorumline_replica::consensus::limits::HELD_BYTES_MAX;
    use quorumline_replica::limits::BULK_KEPT_BYTES_MAX;
    BULK_KEPT_BYTES_MAX + HELD_BYTES_MAX - 7 * quorumline_flow::limits::ADMITTED_BYTES_MAX
}

/// These fill only while a thread stands still, during a catch-up, and while no majority can sync a checkpoint.
#[test]
fn the_buffers_that_only_faults_fill_fit_the_default_limit_too() {
    let total = bytes_that_cannot_be_given_up() + INBOX_BYTES_MAX + bytes_while_behind();
    assert!(total <= MEMORY_BYTES_DEFAULT, "the bounds add up to {} MiB", total / MIB);
}

/// Strangers' handshakes, and a removed member's traffic. By estimate, 512 unfinished handshakes hold at most
/// 140 MiB, and the four connections of a peer that is not a member at most 30 MiB.
const ATTACK_BYTES: usize = 140 * MIB + 24 * MIB + INBOX_BYTES_MAX;

#[test]
fn the_bounds_of_a_catch_up_during_an_attack_on_the_peer_port_add_up_to_1184_mib() {
    let total = bytes_that_cannot_be_given_up() + ATTACK_BYTES + bytes_while_behind();
    assert!(total > MEMORY_BYTES_DEFAULT && total / MIB <= 1184, "{} MiB", total / MIB);
}

#[test]
fn what_cannot_be_given_up_fits_the_default_limit_with_a_fifth_to_spare() {
    let total = bytes_that_cannot_be_given_up();
    assert!(total <= MEMORY_BYTES_DEFAULT / 5 * 4, "lower one of these bounds, or let it follow `Memory`");

    // An attack on the peer port comes out of that fifth.
    assert!(total + ATTACK_BYTES <= MEMORY_BYTES_DEFAULT);
}
