//! Random choices from a list.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Choosing among a few things.
pub trait Pick: RngExt {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random_range(0..choices.len())].clone()
    }

    fn pick_from<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.random_range(0..choices.len())))
    }
}

impl Pick for ChaCha8Rng {}
