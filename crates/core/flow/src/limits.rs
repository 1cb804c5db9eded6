//! Every bound on a link's memory, and on what admission lets in.

use std::ops::Range;
use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

// Links.

/// The largest message.
pub const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// How much of one link's backlog is packed before small messages, and other links, get a turn.
pub const TURN_BYTES: usize = 64 << 10;

/// Every QUIC path carries datagrams of this size.
pub const DATAGRAM_BYTES_MIN: usize = 1100;
/// What a 1,500-byte IPv4 packet holds. No datagram is longer.
pub const UDP_PAYLOAD_BYTES_MAX: u16 = 1472;

/// How many of the latest symbols one repair covers.
pub const WINDOW_SYMBOLS_MAX: usize = 64;
/// How many of the latest symbols a receiver keeps.
pub const HISTORY_SYMBOLS: usize = 256;
/// Repairs that a receiver keeps while it lacks the others that would solve them.
pub const EQUATIONS_MAX: usize = 64;
/// Runs of missing symbols that one report may ask for.
pub const MISSING_RUNS_MAX: usize = 200;
/// A receiver still takes a symbol that so many have overtaken, and keeps the other pieces of its message.
/// A sender keeps at most as many that no report has acknowledged.
pub const LATE_SYMBOLS_MAX: usize = 8192;
/// What all of a replica's links keep together, of symbols to send again and of messages that lack pieces.
/// Beyond it, the link that keeps the most forgets its oldest.
pub const KEPT_BYTES_MAX: usize = 20 * MIB;
/// What keeping a symbol or a piece is taken to cost beyond its bytes.
pub const KEPT_OVERHEAD_BYTES: usize = 128;
/// What else a link can hold: the symbols and equations of its error correction, and its records of gaps and times.
pub const LINK_BYTES_MAX: usize = 1280 * KIB;
/// A packet that is overtaken by longer than this counts as lost, though it is still taken.
pub const LATENESS_MAX: Duration = Duration::from_secs(4);
/// A packet that so many have overtaken is dropped. It is as far as QUIC's two bytes of a packet's number reach.
pub const OVERTAKING_PACKETS_MAX: u64 = 32 << 10;
/// How many symbols one message may span.
pub const PIECES_MAX: usize = 64;

/// QUIC remembers each packet until a later one is acknowledged. To bound that memory, we send only a trickle to a
/// silent peer that has left this many symbols unacknowledged.
pub const UNANSWERED_SYMBOLS_MAX: u64 = 32 << 10;

// The largest message fits even if it starts in a symbol's last byte and each header takes 16 bytes.
const _: () = assert!((PIECES_MAX - 1) * (DATAGRAM_BYTES_MIN - 16) >= MESSAGE_BYTES_MAX);
// A report fits one datagram, and names a symbol by its distance from the end in 16 bits.
const _: () = assert!(80 + 4 * MISSING_RUNS_MAX <= DATAGRAM_BYTES_MIN && LATE_SYMBOLS_MAX < 1 << 15);
// A repair is of use only while the receiver still has the symbols that it covers.
const _: () = assert!(2 * WINDOW_SYMBOLS_MAX <= HISTORY_SYMBOLS);

// Admission: what stands between an append and the lane.

/// What a command is taken to cost beyond its bytes: its ticket, its waiter and its answer.
pub const COMMAND_OVERHEAD_BYTES: usize = 192;
/// A command that costs more than this spans several batches, and is sent ahead of the lane.
pub const LARGE_COST: usize = 16 * KIB + COMMAND_OVERHEAD_BYTES;
/// A writer with less than this in the lane does not wait for the window.
pub const LIGHT_BYTES_MAX: usize = 64 * KIB;
/// What a writer has under way beyond this gets only the links' spare rate.
pub const WRITER_BYTES_MAX: usize = MIB;
/// The same, for a writer that has passed that bound, while the lane waits for the links.
pub const FLOOD_BYTES_MAX: usize = 256 * KIB;
/// Appends that were refused before get at least one byte for this many bytes of new appends.
pub const SPARE_SHARE_DIVISOR: usize = 4;
/// The lane's window, at its least and at its most.
pub const WINDOW_BYTES_MIN: usize = 4 * MIB;
pub const WINDOW_BYTES_MAX: usize = 20 * MIB;
/// The minimum window for extra work, however slow the stores are. It equals about 2,000 lookups.
pub const EXTRA_WORK_MIN: usize = MIB;
/// With this much in the lane, even light writers queue: the lane's ceiling, at its least and at its most.
pub const ADMITTED_BYTES_MIN: usize = 256 * KIB;
pub const ADMITTED_BYTES_MAX: usize = 28 * MIB;
/// The ceiling falls from its most to its least as a majority's stores come to owe this much. The first is what a store keeps between two
/// slow checkpoints. Soon after the second, replicas would have no memory for further batches, and would stop voting.
pub const UNSTORED_BYTES: Range<usize> = 128 * MIB..272 * MIB;
/// Each class of the queue holds no more than this, and writers share what the links take in the time below.
pub const QUEUED_BYTES_MAX: usize = 16 * MIB;
pub const QUEUE_TIME: Duration = Duration::from_millis(500);
/// How often a queue that waits for room on the links is looked at.
pub const QUEUE_INTERVAL: Duration = Duration::from_millis(4);
pub const QUEUE_WAIT_MAX: Duration = Duration::from_secs(2);
pub const RETRY_AFTER_MIN: Duration = Duration::from_millis(20);
pub const RETRY_AFTER_MAX: Duration = Duration::from_millis(250);
