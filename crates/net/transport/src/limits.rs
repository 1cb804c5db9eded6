//! Every bound on the transport's memory, and on the work that a stranger can cause.

use std::time::Duration;

/// Datagrams that wait in QUIC for room in the socket, on one connection. The oldest give way.
pub const SEND_BUFFER_BYTES: usize = 4 << 20;
/// A read of the peer port stops after about this many datagrams, so that a flood cannot keep the replica from its turn.
pub const READ_DATAGRAMS_MAX: usize = 4096;
/// Packets of handshakes and of peers that are not members, which wait for the transport's thread. More are dropped.
pub const DEFERRED_PACKETS_MAX: usize = 4096;

/// What a 1,500-byte IPv4 packet holds.
pub const UDP_PAYLOAD_BYTES_MAX: u16 = 1472;
/// The kernel may grant less: see `net.core.rmem_max` and `net.core.wmem_max`.
pub const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// Datagrams that have arrived on one connection and wait to be decoded.
pub const INBOX_BYTES_MAX: usize = 8 << 20;

/// A connection with this much unacknowledged sends no more, and so is replaced.
pub const UNACKNOWLEDGED_BYTES_MAX: u64 = 512 << 20;

/// Links to peers that dialled us are refused beyond this.
pub const LINKS_MAX: usize = 256;
/// A connection of a peer that is not a member is read at one datagram in this time. That is enough to tell a
/// removed member so, or to hear from a new one, and too little to crowd out the members' datagrams.
pub const UNLISTED_DATAGRAM_SPACING: Duration = Duration::from_micros(200);
/// Connections kept for each link.
pub const CONNECTIONS_MAX: usize = 4;
/// Unfinished handshakes that were paid from one budget. The oldest gives way.
pub const HANDSHAKES_MAX: usize = 512;
/// Each budget pays for one handshake in this time, which is what twelve peers ask for while they all dial.
pub const HANDSHAKE_SPACING: Duration = Duration::from_millis(20);
/// A budget that has been idle pays for this many at once.
pub const HANDSHAKE_BURST: u32 = 32;
/// The datagrams of one handshake, and its pieces of TLS. An honest one takes about five, and two more each time
/// that the round trip doubles beyond a second, since QUIC backs off while it waits.
pub const HANDSHAKE_PIECES_MAX: u64 = 128;
/// Frames that issue or retire a connection ID, in a connection's life. It takes five, and two for each new address.
pub const CONNECTION_ID_FRAMES_MAX: u64 = 256;
/// A live connection takes a packet that fewer than this have overtaken.
pub const LATE_PACKETS_MAX: u64 = quorumline_flow::limits::OVERTAKING_PACKETS_MAX;
/// The earlier numbers that are tried for a packet that does not decrypt, and carries only one byte of its number.
pub const LATE_GUESSES_MAX: usize = 16;
/// A packet of a stream counts as lost once one this much later is acknowledged. The receiver would drop it from 128 on.
pub const REORDERED_PACKETS_MAX: u32 = 256;
/// What a peer may make one connection keep in records of packets: those of [`UNACKNOWLEDGED_BYTES_MAX`] in full ones.
pub const CONNECTION_BYTES_MAX: usize = 72 << 20;
/// The same for a peer that is not a member. It also bounds that peer's datagrams that wait to be read.
pub const UNLISTED_CONNECTION_BYTES_MAX: usize = 1 << 20;
/// How long a closed connection repeats its goodbye. A peer that misses it gets a stateless reset in its place.
pub const LINGER: Duration = Duration::from_secs(1);
/// Certificates that a caller may show beside its own. Our authority signs directly, and needs none.
pub const INTERMEDIATES_MAX: usize = 2;

/// What a follower's stream holds for its reader, and so the most that is unacknowledged. A lost packet holds up those
/// behind it for about three round trips, so this carries 75 Mbit/s at a round trip of 300 ms.
pub const STREAM_DOWNSTREAM_BYTES_MAX: u32 = 8 << 20;
/// The pieces that may wait for that reader. A full window has at most 7,200, unless they are repeated or small.
pub const STREAM_DOWNSTREAM_PIECES_MAX: u64 = 12 << 10;
/// The window in the other direction, in which a follower sends only its request. A hostile caller can make QUIC keep a
/// copy of half of it for each 128 bytes of it, which comes to 256 KiB.
pub const STREAM_UPSTREAM_BYTES_MAX: u32 = 8 << 10;
/// A stream's send buffer, in congestion windows. Bytes stay there until all before them are acknowledged, which
/// takes about 3.5 round trips if a packet is lost twice.
pub const STREAM_BUFFERED_WINDOWS: u64 = 4;
/// A stream fails when nothing has arrived for this long, or for three of QUIC's probe timeouts if that is longer.
pub const STREAM_SILENCE_MAX: Duration = Duration::from_secs(4);

/// Packets that neighbours have forwarded to us, and that wait for the transport's thread. More are dropped.
pub const FORWARDED_PACKETS_MAX: usize = 4096;

/// The algorithm of the keys that we make. With P-384, which is the library's default, a TLS handshake takes several
/// times as long.
pub(crate) static KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
