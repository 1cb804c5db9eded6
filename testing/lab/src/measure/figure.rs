//! A measured number, which may be infinite or missing, and exact percentiles.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Infinite when a request that decides it was never answered; NaN when there was nothing to measure.
/// JSON has only `null` for both, and it is read back as the worse of the two.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Figure {
    pub const NONE: Figure = Figure(f64::NAN);
    pub const NEVER: Figure = Figure(f64::INFINITY);
}

/// The least value that this many thousandths of the values do not exceed. Reorders them.
pub fn percentile(values: &mut [f64], thousandths: usize) -> Figure {
    match (values.len() * thousandths).div_ceil(1000).checked_sub(1) {
        Some(rank) => Figure(*values.select_nth_unstable_by(rank, f64::total_cmp).1),
        None => Figure::NONE,
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self.0 {
            f64::INFINITY => "∞".to_owned(),
            value if value.is_nan() => "–".to_owned(),
            value => format!("{value:.*}", f.precision().unwrap_or(0)),
        };
        write!(f, "{text:>0$}", f.width().unwrap_or(0))
    }
}

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.is_finite().then(|| (self.0 * 1e4).round() / 1e4).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Figure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Figure, D::Error> {
        Ok(Option::deserialize(deserializer)?.map_or(Figure::NEVER, Figure))
    }
}
