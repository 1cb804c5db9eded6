//! How fast to send through one bottleneck. Each link has a [`Pacer`], and so has the uplink that they share.

mod estimate;
mod pacer;

pub use estimate::{CREEP_PER_S, Sample};
pub use pacer::{Budget, LEAD, Pacer, Tier, time_for};
