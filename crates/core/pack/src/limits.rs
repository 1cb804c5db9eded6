//! What is worth compressing, and in what pieces.

/// Of zstd. Level 3 takes up to twice the time, and gains nothing on configuration.
pub const LEVEL: i32 = 1;
/// A pack must save one part in this many, or the bytes stay as they are.
pub const SAVING_DIVISOR: usize = 8;
/// An author with fewer bytes gains less than a frame's header takes.
pub const AUTHOR_BYTES_MIN: usize = 128;
/// An item is taken for random if so many evenly spaced bytes have more than so many different values. Random bytes have
/// 57, give or take 2, and text or Base64 about 40 at most.
pub const SAMPLES: usize = 64;
pub const DISTINCT_SAMPLES_MAX: u32 = 48;
/// A stream is packed in chunks of this size.
pub const CHUNK_BYTES: usize = 1 << 20;
