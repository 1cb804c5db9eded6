//! Forward error correction with a sliding window (the family of RFC 8681).
//!
//! Symbols travel as they are. A repair is a linear combination, over GF(256), of the latest few
//! dozen, so it can be sent at any moment and stands in for any one of them. Windows overlap: when
//! two symbols are lost together, the next repair completes the pair of equations. A block code
//! would have had to send that second repair in advance, for every block.

mod decoder;
mod encoder;
mod field;

pub use decoder::Decoder;
pub use encoder::Encoder;

/// An entry of a Cauchy matrix. It is never zero, and repairs of one window are always independent.
fn coefficient(row: u8, number: u64) -> u8 {
    field::inverse((row | 0x80) ^ (number as u8 & 0x7f))
}
