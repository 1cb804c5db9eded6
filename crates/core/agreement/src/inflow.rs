//! Whether the store's catch-up is receiving data at a useful rate.
//!
//! Other lagging replicas may still hold the slots that a catch-up skips. Fetching those as well would take the downlink from
//! it. But they are the only way forward if its sources cannot serve, so we do without them only while it delivers.

use std::time::Duration;

/// Within this time, a catch-up must bring so many bytes, and one for so many bytes of batches. A full link gives it one in 16.
const WINDOW: Duration = Duration::from_secs(4);
const BYTES_MIN: u64 = 256 << 10;
const BATCH_BYTES_PER_BYTE: u64 = 64;

#[derive(Debug, Default)]
pub(crate) struct Inflow {
    window: Option<Window>,
    useful_until: Duration,
}

#[derive(Debug)]
struct Window {
    ends_at: Duration,
    bytes: u64,
    batch_bytes_before: u64,
}

impl Inflow {
    /// The catch-up has received these `bytes`. `batch_bytes` is the size of all the batches that we have ever taken.
    pub fn add(&mut self, now: Duration, bytes: u64, batch_bytes: u64) {
        self.window.take_if(|window| now > window.ends_at);
        let window = self.window.get_or_insert(Window {
            ends_at: now + WINDOW,
            bytes: 0,
            batch_bytes_before: batch_bytes,
        });
        window.bytes += bytes;
        let share = batch_bytes.saturating_sub(window.batch_bytes_before) / BATCH_BYTES_PER_BYTE;
        if window.bytes >= BYTES_MIN.max(share) {
            *self = Self { window: None, useful_until: now + WINDOW };
        }
    }

    pub fn is_useful(&self, now: Duration) -> bool {
        now < self.useful_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_crawls_or_has_stopped_is_of_no_use() {
        let is_useful = |bytes_per_s: u64, batch_bytes_per_s: u64, at_second| {
            let mut inflow = Inflow::default();
            for tenth in 0..100 {
                inflow.add(
                    Duration::from_millis(100 * tenth),
                    bytes_per_s / 10,
                    tenth * batch_bytes_per_s / 10,
                );
            }
            inflow.is_useful(Duration::from_secs(at_second))
        };
        assert!(is_useful(200_000, 5_000_000, 10));
        assert!(!is_useful(200_000, 5_000_000, 15));
        assert!(!is_useful(200_000, 50_000_000, 10));
        assert!(!is_useful(20_000, 0, 10));
    }
}
