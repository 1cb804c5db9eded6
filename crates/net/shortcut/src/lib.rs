//! Carries the bytes of a TCP connection over UDP while a distant client makes calls on it.
//!
//! On TCP, one lost packet holds up every call behind it for a round trip, and a loss of 0.1% limits a connection across
//! an ocean to a few Mbit/s. A *shortcut* sends the same bytes in datagrams, with parity that repairs a loss within
//! milliseconds. When UDP fails, the bytes that are not acknowledged go over TCP, and nothing above notices.
//!
//! **It lies below TLS, and replaces TCP and nothing else.** The reader gets one ordered stream of bytes, so identity,
//! rights, revocation and the order of calls are those of the connection. A datagram names its connection by a random
//! token, which the server has sent inside TLS, and must come from the connection's IP address. Like TCP's sequence
//! numbers, that keeps out those who cannot see the traffic. Those who can are able to break the connection, as with TCP.
//!
//! | module | holds |
//! |---|---|
//! | `machine` | One end, without I/O: which carrier takes the next bytes, and the switch to frames on TCP |
//! | `sender`, `receiver` | The bytes of one direction, their parity and their acknowledgements |
//! | `path` | Congestion control, and the circuit breaker that returns to TCP |
//! | `crossed` | The proof that no proxy has come between the ends |
//! | `packet` | The wire format |
//! | `stream` | The sockets and the timer |
//!
//! `journal/calls-over-udp.md` has the options that were measured.

mod buffer;
mod crossed;
pub mod limits;
mod machine;
mod packet;
mod path;
mod receiver;
mod sender;
mod stream;

pub use self::crossed::Crossed;
pub use self::machine::{Shortcut, Side};
pub use self::packet::token_of;
pub use self::stream::{Control, Listener, Stream};
