//! How fast to send through one bottleneck. Each link has a [`Pacer`], and so has the uplink that they share.

mod estimate;
mod pacer;
mod plateau;

pub use estimate::{BACKOFF, CREEP_PER_S, GROWTH_TIME_S, IDLE_BYTES_PER_S, Load, Sample, UNPROVEN_GAIN};
pub use pacer::{Budget, Grant, LEAD, Pacer, Tier, time_for};
