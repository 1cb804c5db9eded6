//! The bounds and paces of the client port.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(100);

/// Reads that use the Store at once.
pub const STORE_READS_MAX: usize = 8;

pub const SUBSCRIPTIONS_MAX: usize = 32 << 10;
/// The pages that subscribers have read from the store, and what their unsent responses have copied.
pub const PAGES_BYTES_MAX: usize = 48 * MIB;
pub const COPIES_BYTES_MAX: usize = 24 * MIB;
/// One caller may have one part in this many of each.
pub const SHARE_DIVISOR: usize = 3;
/// While others wait for memory, a response that the socket has not taken in this time costs its connection.
pub const UNSENT_TIME_MAX: Duration = Duration::from_secs(10);
/// A connection with so many subscriptions, or after so many requests, gathers its writes, up to so many bytes.
pub const CORK_SUBSCRIPTIONS_MIN: usize = 8;
pub const CORK_REQUESTS_MIN: usize = 8;
pub const CORK_BYTES: usize = 64 * KIB;
/// A large response's first fragment must cross a thin link before a heartbeat is missed. The next ones grow by this factor.
pub const FIRST_FRAGMENT_BYTES: usize = KIB;
pub const FRAGMENT_GROWTH: usize = 4;
/// Large responses that may be leaving at once. One caller may have half of that, and one connection a quarter.
pub const TURN_BYTES_MAX: usize = 8 * MIB;
/// A response that has not left by then no longer counts. So clients that do not read still leave the rest 160 MB/s.
pub const TURN_TIME_MAX: Duration = Duration::from_millis(50);

/// Of all uploads of one caller, or fewer while memory is short.
pub const OWNER_CHUNKS_IN_FLIGHT: usize = 128;

/// In a full port, a connection that has sent nothing for so many [`DESCRIPTORS_INTERVAL`]s makes way for a new one of its service.
/// The libraries probe every 30 s.
pub const DEAD_CONNECTION_INTERVALS: u64 = 45;
/// For how long a connection that is one too many, or has failed its handshake, is kept to tell its client so.
pub const REFUSAL_TIME: Duration = Duration::from_secs(2);
/// What is read and dropped meanwhile from one that has failed its handshake.
pub const REFUSED_BYTES_MAX: u64 = 64 << 10;
/// When that client should try again. Each attempt costs us a TLS handshake, and thousands may be refused.
pub const CROWDED_RETRY_MS: u32 = 10_000;
/// How often the process's open files are counted.
pub const DESCRIPTORS_INTERVAL: Duration = Duration::from_secs(1);
/// What a connection is taken to cost beyond its requests: the buffers of TLS and HTTP.
pub const CONNECTION_OVERHEAD_BYTES: usize = 32 * KIB;
/// What an open request is taken to cost beyond its messages.
pub const REQUEST_OVERHEAD_BYTES: usize = 12 * KIB;
/// The same for one header of a request, beyond its name and its value.
pub const HEADER_OVERHEAD_BYTES: usize = 128;
/// What a queued piece of a request or a response is taken to cost beyond its bytes.
pub const CHUNK_OVERHEAD_BYTES: usize = 512;
/// One part in this many of the connections and their memory is reserved for `root`, another for handshakes, and a
/// third for callers without a certificate.
pub const RESERVE_DIVISOR: usize = 16;
/// Smaller frames that wait for their handler are joined up to this size.
pub const UNREAD_CHUNK_BYTES: usize = 8 * KIB;
/// What a connection over QUIC is taken to cost beyond its unacknowledged bytes. That is its receive buffer, the
/// packets that this pins, the handshake and QUIC's tables.
pub const QUIC_OVERHEAD_BYTES: usize = 128 * KIB;
/// More than the subscriptions that a caller may have. A client would wait in silence for a stream, where it gets a refusal.
pub const CONNECTION_STREAMS_MAX: u32 = SUBSCRIPTIONS_MAX as u32;
/// Calls that a client has given up before we have seen them. More end the connection, and with it all its other calls.
pub const CANCELLED_STREAMS_MAX: usize = 4096;
/// Streams that h2 resets by itself in a connection's whole life: for a malformed request, or for data that arrives over 5 s
/// after its call has ended. More end the connection. A client that reads nothing can make us hold a reset for each.
pub const LIBRARY_RESETS_MAX: usize = 4096;
/// How much one poll of a connection may read. That is at most 3,000 cancelled calls, or 7,000 small frames, and HTTP/2
/// allows 130,000 of those with our window.
pub const READ_BYTES_PER_POLL: usize = 64 * KIB;
/// What may be reserved for the large responses of etcd's API. A reservation lapses after [`UNSENT_TIME_MAX`].
pub const RESERVED_BYTES_MAX: usize = 96 * MIB;
/// From this size on, a request of etcd's API is refused if the port is nearly full.
pub const SHED_REQUEST_BYTES_MIN: usize = 16 * KIB;
/// So many new streams of a connection are first polled in its own task.
pub const STARTED_IN_PLACE_MAX: usize = 16;
/// One poll of a connection finishes so many of the streams and bodies that it polls itself. The runtime lets a task do 128 things.
pub const FINISHED_PER_POLL_MAX: usize = 64;
/// What one stream may have sent that its handler has not read. That allows up to 10 MB/s over a round trip of 200 ms.
pub const STREAM_WINDOW_BYTES_MAX: u32 = 2 << 20;
/// That window is halved for each so many unread bytes of a gRPC connection, down to the next constant.
pub const UNREAD_BYTES_PER_HALVING: usize = 4 * MIB;
pub const STREAM_WINDOW_BYTES_MIN: u32 = 32 << 10;
/// What all streams of a connection may have sent together. It takes over a thousand that are stuck at the smallest window.
pub const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// The same without gRPC, where the streams' windows cannot shrink. While memory is short it falls, down to the next constant.
pub const PLAIN_WINDOW_BYTES_MAX: u32 = 16 << 20;
pub const PLAIN_WINDOW_BYTES_MIN: u32 = 2 * STREAM_WINDOW_BYTES_MAX;
pub const HEADERS_BYTES_MAX: usize = 32 * KIB;
/// A connection is closed if its first request, or its answer to a ping, takes longer. This is ten
/// round trips of a network a hundred times slower than a wide area.
pub const SILENCE_MAX: Duration = Duration::from_secs(300);

/// The services that have counters of their own.
pub const TALLIES_MAX: usize = 1024;
/// How many audit lines one service may cause at once, and the time in which it earns one more.
pub const AUDIT_DENIALS: (u32, Duration) = (10, Duration::from_secs(10));
pub const AUDIT_ACTS: (u32, Duration) = (1000, Duration::from_millis(100));
pub const AUDIT_TEXT_BYTES_MAX: usize = 1024;
/// What a call is charged anyway covers so many forwarded keys.
pub const UNCHARGED_PRINTS_MAX: usize = 16;
/// A request that takes this long is logged. Across continents a healthy one takes a third of it.
pub const SLOW_REQUEST_TIME: Duration = Duration::from_secs(1);
/// The burst and the spacing of those lines, for one service and for all.
pub const SLOW_LINES: (u32, Duration) = (5, Duration::from_secs(2));
pub const SLOW_LINES_OF_ALL: (u32, Duration) = (100, Duration::from_millis(100));
/// The sample from which the busiest keys are estimated has between half of this many requests and all.
pub const SAMPLES_MAX: usize = 2048;

/// The connections that a round of the door has not served after this much processor time go back to the runtime, for about the next constant.
pub const DOOR_ROUND_MAX: Duration = Duration::from_millis(8);
pub const DOOR_ABSENCE: Duration = Duration::from_secs(2);
/// How many sockets one round hears of, and how much one call reads of a socket.
pub const DOOR_EVENTS_MAX: usize = 1024;
pub const DOOR_READ_BYTES: usize = 16 * KIB;
/// A connection is asked to make way for a new one in the last tenth of its certificate's life, and at most so long before its end.
pub const RETIREMENT_SECONDS_MAX: i64 = 300;
/// The names of the trusted authorities are left out of the handshake if they take more. A client then shows any certificate.
pub const AUTHORITY_HINTS_BYTES_MAX: usize = 16 << 10;
