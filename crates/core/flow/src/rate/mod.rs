//! How fast to send through one bottleneck. Each link has a [`Pacer`], and so has the uplink that they share.

mod estimate;
mod noise;
mod pacer;
mod sample;

pub use estimate::{GROWTH_TIME_S, IDLE_BYTES_PER_S, Load, QUEUE_LONG_S, UNPROVEN_GAIN};
pub use noise::Noise;
pub use pacer::{Budget, Grant, LEAD, Pacer, Tier, time_for};
pub use sample::{QUEUE_SHORT_S, REPORT_SPACING, Sample, Sum};
