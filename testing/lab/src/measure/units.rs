//! Converts the times of a history for reports.

use crate::history::{Micros, SECOND};

pub(super) fn milliseconds(time: Micros) -> f64 {
    time as f64 / 1e3
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}
