//! Every bound and interval of a replica, beyond those of its consensus and its flow control.

use std::ops::Range;
use std::time::Duration;

const MIB: usize = 1 << 20;

/// Admitted commands that the lane has yet to take. More are refused.
pub const SUBMITTED_BYTES_MAX: usize = 32 * MIB;
/// The bytes of records that may wait for the WAL. Beyond this the replica drops its peers' messages until the disk
/// catches up. It has stopped taking their batches well before, so only a disk that hangs comes so far.
pub const UNSYNCED_BYTES_MAX: usize = 216 * MIB;
/// Decided commands waiting for the Store. More stay in the consensus, which has its own bound.
pub const UNAPPLIED_BYTES_MAX: usize = 16 * MIB;
/// What an item in a queue is taken to cost beyond its bytes, so that empty ones are bounded too.
pub const ITEM_OVERHEAD_BYTES: usize = 64;

/// How long after a start a catch-up waits to hear a majority before it chooses its sources.
pub const SOURCES_WAIT_MAX: Duration = Duration::from_secs(2);
/// The least time for which a transfer waits for a response, and its pause before it asks again.
pub const TRANSFER_PATIENCE_MIN: Duration = Duration::from_secs(10);
pub const TRANSFER_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A request fails sooner if its source's link has been silent for this long and four round trips.
pub const BULK_SILENCE_MAX: Duration = Duration::from_secs(2);
/// An asker tells each source what it lacks twice in a round trip, within these bounds.
pub const BULK_WANTS_INTERVAL: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(500);
/// A source forgets a peer's requests if the peer has not repeated them for this long.
pub const BULK_ASKER_SILENCE_MAX: Duration = Duration::from_secs(10);
/// The requests that are open at one source, the gaps that each may name, and the bodies in one message.
pub const BULK_REQUESTS_MAX: usize = 64;
pub const BULK_GAPS_MAX: usize = 32;
pub const BULK_BODIES_BYTES_MAX: usize = 16 << 10;
/// A smaller response, such as a refusal, says nothing of what the link carries.
pub const BULK_LARGE_RESPONSE_BYTES: usize = 4 << 10;
/// The largest response.
pub const BULK_RESPONSE_BYTES_MAX: usize = 16 * MIB;
/// A piece of a response is what its link carries in this time, within these bounds.
pub const BULK_PIECE_TIME: Duration = Duration::from_millis(2);
pub const BULK_PIECE_BYTES: Range<usize> = 1 << 10..32 << 10;
/// The store serves this many requests at once, so that live traffic keeps the disk and the processor.
pub const BULK_SERVED_MAX: usize = 2;
/// The store begins no request of a peer while this many bytes wait for that peer's link, or while that peer's
/// unacknowledged responses fill its share of `BULK_KEPT_BYTES_MAX`.
pub const BULK_UNSENT_BYTES_MAX: usize = 2 * MIB;
pub const BULK_KEPT_BYTES_MAX: usize = 64 * MIB;
/// After a catch-up has run out of disk space, the next waits for as long as that one took, and at least this long.
pub const CATCH_UP_PAUSE_MIN: Duration = Duration::from_secs(1);
/// The pause is this many times longer while the peers' keys seem too large for the disk.
pub const CATCH_UP_PAUSE_FACTOR: u32 = 10;
/// A catch-up is left the whole links only once batches have taken this much of them.
pub const DECLINING_BYTES_MIN: u64 = 8 << 20;
/// That ends once so many catch-ups in a row were no shorter, or the other stores have stood still for three checkpoints.
pub const DECLINING_ROUNDS_MAX: u32 = 3;
pub const DECLINING_STALL_MAX: Duration = Duration::from_secs(3);
/// The bound on disk use has 256 MiB for the WAL and the tables. Spilled slots may take this much of it.
pub const SPILLED_BYTES_BASE: u64 = 128 << 20;
/// How long a first copy of a peer's history may keep the store from applying. That time, and the pause before the next
/// attempt, double up to this many times.
pub const HISTORY_PATIENCE_MIN: Duration = Duration::from_secs(60);
pub const HISTORY_PAUSE_DOUBLINGS_MAX: u32 = 6;

/// How long a slot or a batch may wait for disk space. The replica then drops what a majority has stored, and catches
/// up from a peer instead.
pub const SPACE_WAIT_MAX: Duration = Duration::from_secs(2);
/// The longest interval between reports of free space. A report counts as current for `SPACE_REPORT_LIFETIME`.
pub const SPACE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
pub const SPACE_REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// The least time between two calculations of the lane's credit.
pub const CREDIT_INTERVAL: Duration = Duration::from_millis(2);
/// How many units of its disk's budget one report gives credit for.
pub const CREDIT_UNITS_MAX: u64 = 4;
/// A replica that the majority does without keeps this many units, beyond the threshold for deletes, in case it is needed.
pub const STANDBY_UNITS: u64 = 2;
/// For how long after its last attempt the lanes set space aside for a large delete.
pub const CLAIM_LIFETIME: Duration = Duration::from_secs(4);
/// How many attempts may be told to wait for one claim. Further batches are then judged by their lane's share alone.
pub const CLAIM_WAITS_MAX: u32 = 128;
/// However tenants have filled a disk, maintenance gives back at least this many units for deletes.
pub const RECOVERED_UNITS_MIN: u64 = 3;
/// A batch is refused rather than delayed if the space for it has not appeared in this long, since maintenance cannot
/// free what other programs use. This is twice what maintenance usually takes, and as long as the client libraries
/// wait.
pub const RECOVERY_WAIT_MAX: Duration = Duration::from_secs(20);
/// How finely spending is remembered, and how much of it: twice what a report gives credit for.
pub const SPENDING_STEPS_PER_UNIT: u64 = 64;
pub const SPENDING_STEPS_MAX: usize = (2 * CREDIT_UNITS_MAX * SPENDING_STEPS_PER_UNIT) as usize;
/// What a byte of a command costs on disk: when it is all long keys, and when it is all leased keys of one byte.
pub const COST_PER_BYTE_USUAL: u64 = 5;
pub const COST_PER_BYTE_MAX: u64 = 128;
/// What each lane adds to the WAL's records of a slot that takes a hedge and a full round: five registers and a decision, with
/// about ten cuts between them, and as many counts of votes.
pub const SLOT_BYTES_PER_LANE: u64 = 320;
/// What a batch of one barrier takes in the WAL.
pub const BARRIER_BYTES: u64 = 32;
/// However small the disks, so many slots may be open, and so many barriers in a lane.
pub const OPEN_MIN: u64 = 2;

/// Up to this round trip to a majority, a replica spends processor time and disk writes to shorten an append's wait.
pub const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(5);

/// The bounds on the time between two refreshes of the replica's status.
pub const STATUS_AGE_MIN: Duration = Duration::from_millis(10);
pub const STATUS_AGE_MAX: Duration = Duration::from_millis(50);
/// A replica that has had work waiting, and has seen no slot decided for this long, reports that it is not serving.
pub const COMMIT_STALL_MAX: Duration = Duration::from_secs(10);
/// A store that is behind and applies nothing for this long sends its subscribers to other replicas.
pub const STORE_PAUSE_MAX: Duration = Duration::from_secs(5);
/// How often appends that have queued for too long are refused.
pub const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// For how long after it last held appends back a replica says that it is overloaded. Slow syncs empty the queue in bursts, so
/// it says so for at least two of those.
pub const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);

/// Outcomes that wait to be sent to one peer, and outcomes that wait to be used. More are dropped.
pub const OUTCOMES_UNSENT_BYTES_MAX: usize = 256 << 10;
pub const OUTCOMES_KEPT_BYTES_MAX: usize = 4 * MIB;
/// Outcomes are sent once more after this long, by when the overflow that may have dropped them has been cleared.
pub const OUTCOMES_REPEAT: Duration = Duration::from_secs(1);
/// The bytes of already repeated outcomes that are kept for each lagging peer, in case it asks. That is over 20 s of a
/// lane at peak load.
pub const OUTCOMES_SPARE_BYTES_MAX: usize = 2 * MIB;
/// How often a lagging replica asks for overdue outcomes. The next limits bound the ranges in a request, and keep the
/// answer small enough for a slow link.
pub const OUTCOMES_ASK_INTERVAL: Duration = Duration::from_millis(500);
pub const OUTCOMES_ASKED_GAPS_MAX: usize = 128;
pub const OUTCOMES_ANSWER_BYTES_MAX: usize = 16 << 10;
/// After this many unanswered requests, the replica assumes that the outcomes are forgotten, and submits their commands
/// again.
pub const OUTCOMES_ASKS_MAX: usize = 3;
/// What one message of outcomes holds: so many of them, with so many numbers in all. No one outcome has more.
pub const OUTCOMES_PER_MESSAGE_MAX: usize = 256;
pub const OUTCOME_WORDS_MAX: usize = 4096;
const _: () = assert!(quorumline_state::limits::NESTED_OPS_MAX + 7 <= OUTCOME_WORDS_MAX);
/// A peer's outcomes wait this long for us to apply their slot ourselves, so that a replica that keeps up answers
/// only what its own store can already show.
pub const OUTCOMES_GRACE: Duration = Duration::from_millis(5);
/// They also wait until the store has had their slot for this long.
pub const STORE_GRACE: Duration = Duration::from_millis(25);
/// A second opinion on an outcome is expected until only one peer has kept up with the log for this long.
pub const OPINION_PATIENCE: Duration = Duration::from_secs(1);
/// The longest that one outcome waits for it. That leaves time for a lost message to be [repeated](OUTCOMES_REPEAT).
pub const OPINION_WAIT_MAX: Duration = Duration::from_millis(1_500);
/// After two peers have sent different outcomes, no single opinion counts for this long.
pub const OPINION_DISPUTE_LIFETIME: Duration = Duration::from_secs(10);
/// Messages about sessions' marks that wait in any one queue, and the size of each. More are dropped.
pub const MARKS_MESSAGES_MAX: usize = 64;
pub const MARKS_MESSAGE_BYTES_MAX: usize = 4 << 10;

/// Large commands wait to be sent ahead of the lane while they hold less than the links carry in this time, up to these bytes.
pub const AHEAD_QUEUE_TIME: Duration = Duration::from_secs(1);
pub const AHEAD_BYTES_MAX: usize = 4 * MIB;
/// How long a large command waits for peers that are slower than expected.
pub const AHEAD_PATIENCE: Duration = Duration::from_millis(500);
/// How many of one peer's pieces and stubs wait for their other halves, and for how long. A full queue and one more command fit.
pub const AHEAD_HALVES_MAX: usize = 3 * AHEAD_BYTES_MAX / quorumline_agreement::limits::BATCH_BYTES_MAX;
pub const AHEAD_HALF_LIFETIME: Duration = Duration::from_secs(30);

/// The least time between two barriers, and how many may be in the lane.
pub const BARRIER_SPACING: Duration = Duration::from_millis(1);
pub const BARRIERS_MAX: usize = 2048;
/// A read waits this long for its probe, beyond two round trips, before it gets a barrier too. It covers a busy machine's delays.
pub const PROBE_PATIENCE_MIN: Duration = Duration::from_millis(25);
/// Callers that wait for the next barrier to enter the lane, and those that wait to read. More are refused.
pub const GATHERED_MAX: usize = 64 << 10;

// A full window of large appends leaves room for light writers, and they for barriers and expiries.
const _: () = {
    use quorumline_flow::limits::{ADMITTED_BYTES_MAX, WINDOW_BYTES_MAX};
    assert!(WINDOW_BYTES_MAX + quorumline_state::limits::COMMAND_BYTES_MAX < ADMITTED_BYTES_MAX);
    assert!(ADMITTED_BYTES_MAX + MIB < SUBMITTED_BYTES_MAX);
};

/// How often a busy lane gets a [`quorumline_state::Command::Time`]. With correct clocks, an entry's time is early by
/// at most this.
pub const STAMP_INTERVAL: Duration = Duration::from_millis(20);
/// How often each peer is told what our wall clock shows.
pub const CLOCK_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A peer's clock no longer counts once it has not reported for so long.
pub const CLOCK_SILENCE: Duration = Duration::from_secs(2);
/// After a start, how long the first echo of our clock waits for a majority's, before our clock is judged without them.
pub const CLOCK_ECHO_WAIT: Duration = Duration::from_secs(1);
/// How far a clock may be shown to be ahead of the median, and still be believed.
pub const CLOCK_AHEAD_MAX: Duration = Duration::from_secs(1);

/// How often the routes through neighbours are chosen again.
pub const ROUTES_INTERVAL: Duration = Duration::from_millis(10);
/// Forwarded packets take at most this share of a link, and may run this far ahead of it. More are dropped.
pub const FORWARDED_SHARE: f64 = 0.4;
pub const FORWARDED_BURST: Duration = Duration::from_millis(250);
/// Forwarded packets that wait for one link, or to be decrypted, and the size of each.
pub const FORWARDED_BYTES_MAX: usize = 256 << 10;
pub const FORWARDED_PACKET_BYTES_MAX: usize = quorumline_flow::limits::UDP_PAYLOAD_BYTES_MAX as usize;
/// A replica's tunnels together take at most this share of the thinnest link on their routes.
pub const TUNNELS_SHARE: f64 = 0.2;
/// However thin its route is, a tunnel carries a status this often.
pub const TUNNEL_STATUS_SPACING_MAX: Duration = Duration::from_millis(500);
/// What one tunnel keeps of messages that lack pieces.
pub const TUNNEL_KEPT_BYTES_MAX: usize = 256 << 10;
/// For how long after its last packet we keep a route to a peer that we do not know as a member.
pub const STRANGER_SOUGHT_FOR: Duration = Duration::from_secs(10);

/// How often a replica looks at the leases.
pub const LEASE_STEP: Duration = Duration::from_millis(200);
/// How many steps' barriers can be under way. Leases run slow if a commit takes longer than so many steps.
pub const LEASE_STEPS_OPEN_MAX: usize = 32;
/// A replica takes the log's stopwatch over once that has stood still for so long.
pub const STOPWATCH_SILENCE: Duration = Duration::from_millis(500);
/// The most that one step takes off a lease, however long it lasted.
pub const LEASE_STEP_CREDIT_MAX: Duration = Duration::from_secs(1);
/// What one replica proposes in a step, and how many leases it looks at to find those. Applying waits meanwhile.
pub const EXPIRIES_PER_STEP_MAX: usize = 2048;
pub const DUE_LOOKS_PER_STEP_MAX: usize = 8 * EXPIRIES_PER_STEP_MAX;

/// By the log's time, how long the check of a change of the retention holds at first.
pub const RETENTION_CHECK_LIFETIME: Duration = Duration::from_secs(3);
/// A disk with less to spare counts as full when a voter is removed. The reserve shrinks with the store, so a full disk under a small
/// store is never low.
pub const REMOVAL_SPARE_BYTES_MIN: u64 = 8 << 20;
