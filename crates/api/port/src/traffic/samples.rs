//! A uniform sample of the requests, which thins itself out as they come faster. Only a request that is picked takes a lock.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use super::timer::KeyStart;
use crate::limits::SAMPLES_MAX;

#[derive(Clone, Copy)]
pub struct Sample {
    pub key: KeyStart,
    /// 0 for a read.
    pub written_bytes: u32,
}

#[derive(Default)]
pub struct Samples {
    /// One request in two to this power is picked. It changes only under the lock.
    thinness: AtomicU32,
    picked: Mutex<Vec<Sample>>,
}

impl Samples {
    /// `number` counts a service's requests of one kind. It is hashed, since a service may take its keys in turns.
    pub(super) fn offer(&self, number: u64, sample: impl FnOnce() -> Sample) {
        let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93).leading_zeros()
            < self.thinness.load(Relaxed)
        {
            return;
        }
        let mut picked = self.picked.lock();
        picked.push(sample());
        if picked.len() >= SAMPLES_MAX {
            picked.retain(|_| rand::random());
            self.thinness.fetch_add(1, Relaxed);
        }
    }

    /// Those since the last [`Self::take`], and for how many requests each stands.
    pub fn peek(&self) -> (Vec<Sample>, f64) {
        let picked = self.picked.lock();
        (picked.clone(), f64::from(self.thinness.load(Relaxed)).exp2())
    }

    pub fn take(&self) -> (Vec<Sample>, f64) {
        let mut picked = self.picked.lock();
        (std::mem::take(&mut *picked), f64::from(self.thinness.swap(0, Relaxed)).exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_take_turns_get_their_shares_of_a_bounded_sample() {
        let (samples, keys) = (Samples::default(), ["a", "b", "a", "c"]);
        for number in 0..1_000_000 {
            samples
                .offer(number, || Sample { key: KeyStart::of(keys[number as usize % 4]), written_bytes: 0 });
        }
        let (picked, weight) = samples.take();
        assert!(picked.len() < SAMPLES_MAX);
        for (key, expected) in [("a", 500e3), ("b", 250e3), ("c", 250e3)] {
            let estimate = picked.iter().filter(|it| it.key.text() == key).count() as f64 * weight;
            assert!((0.6..1.4).contains(&(estimate / expected)), "{key}: {estimate}");
        }
        samples.offer(0, || picked[0]);
        assert_eq!((samples.peek().0.len(), samples.peek().1), (1, 1.0));
    }
}
