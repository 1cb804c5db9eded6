//! The client's bounds and delays. A wrong delay costs time or a duplicate send, never a right answer.

use std::time::Duration;

use quorumline_api::limits::{CALL_BYTES_MAX, MESSAGE_BYTES_MAX};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The bytes of all open calls. Further calls wait.
pub const OPEN_BYTES_MAX: usize = 64 << 20;
/// What a call counts for beyond its encoded size.
pub const CALL_OVERHEAD_BYTES: usize = 512;
/// What an append takes of a replica's credit beyond its encoded size.
pub const CREDIT_OVERHEAD_BYTES: usize = 192;
/// Calls share a message up to this size.
pub const MESSAGE_FILL_BYTES: usize = 64 << 10;
/// Enough for one stream to fill a long, fast link.
pub const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// So large that subscriptions which nobody reads do not stall the calls beside them.
pub const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// A subscription takes in this much while its user is busy, and then stops acknowledging.
pub const READ_AHEAD_BYTES: usize = 1 << 20;
/// The most of one request that a subscription puts together. The end of a lease with every leased key is half as much.
pub const REQUEST_BYTES_MAX: usize = 128 << 20;
/// What an entry counts for in that, beyond its key and its value.
pub const ENTRY_OVERHEAD_BYTES: usize = 64;

/// How late a heartbeat may be before its replica counts as silent. False alarms raise it; calm lowers it.
pub const SLACK_MIN: Duration = ms(25);
/// The most that the slack grows to, and the slack of a replica that says it is overloaded. A heartbeat that is this much
/// later again is no hiccup, so the calls that its replica holds move whatever the hedging budget says.
pub const SLACK_MAX: Duration = ms(250);
pub const SLACK_MEMORY: Duration = ms(10_000);
/// A large message is given time to cross a link this slow.
pub const THIN_LINK_BYTES_PER_S: f64 = 8e6;
/// A large message is also given a round trip for each time that TCP's window must double from this size.
pub const TCP_FIRST_WINDOW_BYTES: usize = 14_000;
/// The most that a slow transfer earns, beyond `SLACK_MAX` and a round trip, for its next fragment.
pub const FRAGMENT_GRACE_MAX: Duration = ms(2_000);
/// A round trip shows no queue if it exceeds the least one by no more than this and an eighth.
pub const CLEAR_JITTER: Duration = ms(5);
/// A path that shows no queue for this long beside a transfer does not share the transfer's thin link.
pub const CLEAR_TIME: Duration = ms(400);
/// The least round trip of a connection that was opened beside a transfer may include the transfer's queue. It is
/// believed only if it exceeds that of the transfer's own connection by no more than this.
pub const HIDDEN_QUEUE_MAX: Duration = ms(100);
/// If our own timer fires this late, the client itself was stalled. It then waits as long again before it judges any
/// replica silent.
pub const OWN_STALL: Duration = ms(5);
/// A replica that is nearer than this is at the client's own site, and its cost is divided by the discount.
pub const LOCAL_ROUND_TRIP_MAX: Duration = ms(5);
pub const LOCAL_DISCOUNT: u32 = 4;
/// The least gain for which calls move to a replica that is farther away.
pub const MOVE_GAIN_MIN: Duration = ms(20);

/// Between probes of a replica that may be better than the favourite.
pub const PROBE_EAGER: Duration = ms(100);
/// For this long after a failover, every replica may be: what we knew of them is from before it.
pub const UNSETTLED: Duration = ms(2_000);
/// Between probes of any other, while the client is in use.
pub const PROBE_ACTIVE: Duration = ms(3_000);
/// Between probes once it has not been used for as long.
pub const PROBE_IDLE: Duration = ms(30_000);
/// After a call that came this long after any other, the client probes as if it were not in use.
pub const LONE_CALL_GAP: Duration = ms(5_000);

/// A client keeps only so many connections, once it has had no trouble, no subscription and few calls for `REST_DELAY`.
pub const IDLE_CONNECTIONS: usize = 3;
pub const REST_DELAY: Duration = ms(10_000);
/// A client counts as busy once it has made `BUSY_CALLS` calls beyond a rate of one per `BUSY_CALL_GAP`.
pub const BUSY_CALL_GAP: Duration = ms(500);
pub const BUSY_CALLS: u32 = 10;

/// Hedges add at most this share to the calls, plus a trickle, averaged over the budget's memory.
pub const HEDGE_SHARE: f64 = 0.2;
pub const HEDGE_TRICKLE_PER_S: f64 = 2.0;
pub const HEDGE_MEMORY: Duration = ms(10_000);
/// The rate of a client that began to make calls more recently than this is averaged over this time.
pub const HEDGE_AGE_MIN: Duration = ms(100);
/// A call weighs one more in the budget for each time it holds this.
pub const HEDGE_UNIT_BYTES: usize = 2 << 10;
/// While a majority is sound, a call that is this much later than expected is overdue, and goes to another replica.
pub const OVERDUE: Duration = ms(750);
/// How many overdue calls may try beyond the backlog's window.
pub const OVERDUE_CALLS_MAX: usize = 32;
/// How many refused calls each new append may take along as fresh ones, and how many each answer pays for.
pub const PROMOTIONS_MAX: u32 = 2;
/// The longest that a replica queues a call. It is part of the margin with which a refused call ends before its time.
pub const SHED_MARGIN: Duration = ms(2_000);

/// Keeps the reviews of all open calls to a small share of a core.
pub const REVIEW_GAP_PER_CALL: Duration = Duration::from_micros(25);
/// In an overload thousands of calls are open, and replicas fall silent many times a second. So after a review, even such
/// news waits this long for each call that was older than [`OVERDUE`], up to [`BACKOFF_MAX`].
pub const REVIEW_PAUSE_PER_LATE_CALL: Duration = Duration::from_micros(100);

/// The pause after repeated refusals or failures to connect doubles between these.
pub const BACKOFF_MIN: Duration = ms(10);
pub const BACKOFF_MAX: Duration = ms(500);
/// The least time for which a silent connection is kept. It grows with the round trip, and for a
/// handshake it doubles each time it runs out. It also takes the place of [`OVERDUE`] while no majority is sound,
/// or the client's own site is overloaded.
pub const CONNECTION_PATIENCE: Duration = ms(4_000);
/// How often it doubles while one new connection after another falls silent.
pub const HANG_UP_DOUBLINGS_MAX: u32 = 5;
/// Between fresh attempts to open a socket, while the first is still under way.
pub const REDIAL: Duration = ms(1_000);
/// A renewal that no replica answers asks for fresh connections whenever another part in `HURRY_STEPS` of its remaining
/// time has passed. A link pauses between two such attempts, and the longer the more are open, so at most 45 are.
pub const HURRY_STEPS: u32 = 4;
pub const HURRY_GAP_MIN: Duration = ms(10);
pub const HURRY_GAP_PER_ATTEMPT: Duration = ms(1);
pub const HURRY_PATIENCE: Duration = ms(2_000);
/// A dial that takes this long has lost its first packet, which TCP sends again after a second.
pub const KNOCK_RESENT: Duration = ms(900);
/// How often a link that has stopped knocking looks whether the silence is over.
pub const KNOCK_POLL: Duration = ms(100);
/// A session is over once most addresses have refused it for this long, while no other serves.
pub const REFUSAL_PATIENCE: Duration = Duration::from_secs(5);
/// A node that has no room for a connection says when to try again. We wait at most this long.
pub const CROWDED_PAUSE_MAX: Duration = Duration::from_secs(10);
/// While no replica serves, each link looks for another behind its address. Its pauses double from `REDIAL` up to this.
pub const STRANDED_PAUSE_MAX: Duration = Duration::from_secs(8);
/// How often the folder of credentials is read again.
pub const CREDENTIALS_INTERVAL: Duration = Duration::from_secs(1);
/// An identity unused for this long is replaced, since the cluster may have forgotten it.
pub const IDENTITY_IDLE: Duration = ms(60_000);
/// So is one that was unused while the log grew by this many entries, each of which may be a new client's.
pub const IDENTITY_IDLE_POSITIONS: u64 = 25_000;
/// A stream whose first response seemed over a second old is opened again after this long, once it has caught up.
pub const REDATING_DELAY: Duration = ms(5_000);
/// Any other is after this long, since the allowance for the node's clock makes its responses seem ever older.
pub const DATING_SPAN: Duration = ms(300_000);
/// How long a subscription stays with another replica when the favourite cannot feed it, and appends when it may not forward them.
pub const DETOUR: Duration = ms(5_000);
/// After leaving a replica because it is behind, a subscription stays away for this long, unless that has caught up.
pub const AWAY_TIME_MIN: Duration = ms(2_000);
/// If the replica has then overtaken it, the links between the sites are too thin, and it does not try again for this long.
pub const HOME_TIME_MIN: Duration = ms(20_000);
/// A subscription is heavy once it has taken a second's worth more than this rate. TCP may carry no more across an ocean.
pub const HEAVY_BYTES_PER_S: f64 = 128e3;
/// How long a subscription stays classed as heavy, and how long a connection over QUIC is kept after it was last
/// needed.
pub const HEAVY_MEMORY: Duration = ms(30_000);
/// Between a heavy subscription's probes of its source and of the favourite.
pub const PROBE_HEAVY: Duration = ms(200);
/// A heavy subscription keeps connections over QUIC ready to this many replicas besides its source.
pub const STANDBYS: usize = 2;
/// A new source gets this many round trips at least, for its window to open.
pub const TRIAL_ROUND_TRIPS: u32 = 10;
/// A follower or a heavy subscription keeps its source while that takes no longer than this to deliver a position known to exist.
pub const FOLLOWER_LAG_MAX: Duration = ms(500);
/// A follower does not leave its source for one that has been ahead for less than this, as any may be when the log resumes.
pub const LEAD_TIME_MIN: Duration = ms(50);
/// A subscription that has changed its source again and again without catching up gives the next one this long.
pub const SUBSCRIBER_TRIAL_MAX: Duration = ms(16_000);
/// The same for a follower. On an overloaded host, a new window can take half a minute to open.
pub const FOLLOWER_TRIAL_MAX: Duration = ms(64_000);
/// How long a follower tries a call that it passes on. Its caller may have left, and otherwise retries.
pub const FORWARD_PATIENCE: Duration = ms(20_000);
/// Among how many of its latest open calls a follower looks for the predecessor of an ordered append.
pub const LEAD_SEARCH_MAX: usize = 128;
/// How many unanswered claims of uploads a client remembers.
pub const STRAY_CLAIMS_MAX: usize = 1024;
/// How often a listing starts again because its position can no longer be listed.
pub const LIST_RESTARTS_MAX: usize = 8;
/// A consumer of a quiet prefix saves its position this often while the retained log is written once over.
pub const CONSUMER_SAVES_PER_LOG: u64 = 8;

/// A lock is renewed this many times in each time to live.
pub const LOCK_RENEWALS_PER_TTL: u32 = 3;
/// The share of a lease's time to live for which a lock's holder relies on it. The rest allows for clocks that
/// run at different rates, and gives the holder time to stop. Unlike the delays above, a promise rests on it.
pub const LOCK_TRUSTED_SHARE: f64 = 0.9;
/// `quorumline lock` asks its command to stop this share of the time to live earlier.
pub const LOCK_WARNING_SHARE: f64 = 0.1;
/// How long a waiter keeps its place in a lock's queue without claiming it again, and so how long a dead one can hold the queue up.
/// On a slow network it is `PLACE_TTL_COMMITS` times what the last claim took. It is never longer than the lock's time to live.
pub const PLACE_TTL: Duration = ms(5_000);
pub const PLACE_TTL_COMMITS: u32 = 4;
/// How often a lock reads the clock, so that it soon notices that the machine has been suspended.
pub const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(50);

const _: () = assert!(MESSAGE_FILL_BYTES + CALL_BYTES_MAX < MESSAGE_BYTES_MAX);
const _: () = assert!(CALL_BYTES_MAX + CALL_OVERHEAD_BYTES < OPEN_BYTES_MAX);

/// The pause after `failures` failures in a row.
pub fn backoff(failures: u32) -> Duration {
    BACKOFF_MIN.saturating_mul(1 << failures.min(16)).min(BACKOFF_MAX)
}

/// A mirror's file is written afresh once it has doubled, and grown by this much more.
pub const MIRROR_SLACK_BYTES: u64 = 1 << 20;
/// A record of that file ends with the entry that takes it past this size.
pub const MIRROR_RECORD_BYTES: usize = 1 << 20;
/// How long a mirror that is refused waits for an address to show which cluster it leads to.
pub const SCOUT_PATIENCE: Duration = ms(20_000);
/// A log whose node does not tell its ancestry counts as restored beyond this position, and this far beyond a mirror's.
pub const JUMPED_POSITION_MIN: u64 = 1 << 50;
pub const JUMP_MIN: u64 = 1_000_000;
