//! Sums what several nodes say of their load, and picks the rows worth showing.

use std::collections::BTreeMap;

use crate::{KeyLoad, ServiceLoad, TopResponse};

/// A prefix says nothing new if a longer one has this share of its requests and bytes.
const SAME_SHARE: f64 = 0.9;

impl TopResponse {
    pub fn sum(all: impl IntoIterator<Item = Self>) -> Self {
        let (mut services, mut keys) = (BTreeMap::new(), BTreeMap::new());
        for response in all {
            for more in response.services {
                let zero = ServiceLoad { name: more.name.clone(), ..ServiceLoad::default() };
                let sum = services.entry(more.name).or_insert(zero);
                (sum.writes, sum.reads) = (sum.writes + more.writes, sum.reads + more.reads);
                (sum.errors, sum.slow) = (sum.errors + more.errors, sum.slow + more.slow);
                sum.written_bytes += more.written_bytes;
                sum.subscriptions += more.subscriptions;
            }
            for more in response.keys {
                let zero = KeyLoad { prefix: more.prefix.clone(), ..KeyLoad::default() };
                let sum = keys.entry(more.prefix).or_insert(zero);
                (sum.writes, sum.reads) = (sum.writes + more.writes, sum.reads + more.reads);
                sum.written_bytes += more.written_bytes;
            }
        }
        Self { services: services.into_values().collect(), keys: keys.into_values().collect() }
    }

    /// At most `count` rows of each kind, with the busiest first.
    #[must_use]
    pub fn busiest(self, count: usize) -> Self {
        let of_key = |it: &KeyLoad| [it.writes + it.reads, it.written_bytes];
        let stands_for = |longer: &KeyLoad, shorter: &KeyLoad| {
            let has_most =
                of_key(longer).into_iter().zip(of_key(shorter)).all(|(part, all)| part >= SAME_SHARE * all);
            let is_within = shorter.prefix.ends_with('/') && longer.prefix.starts_with(&shorter.prefix);
            is_within && longer.prefix != shorter.prefix && has_most
        };
        let keys = self.keys.iter().filter(|key| !self.keys.iter().any(|longer| stands_for(longer, key)));
        Self {
            keys: busiest(keys.cloned().collect(), count, of_key),
            services: busiest(self.services, count, |it| [it.writes + it.reads, it.written_bytes]),
        }
    }
}

/// By the greater of a row's two loads, each against the greatest of its kind. So a few large writes rank with many small ones.
fn busiest<T>(mut rows: Vec<T>, count: usize, loads: impl Fn(&T) -> [f64; 2]) -> Vec<T> {
    let most = [0, 1].map(|kind| rows.iter().map(|row| loads(row)[kind]).fold(f64::MIN_POSITIVE, f64::max));
    let rank = |row: &T| (loads(row)[0] / most[0]).max(loads(row)[1] / most[1]);
    rows.sort_by(|a, b| rank(b).total_cmp(&rank(a)));
    rows.truncate(count);
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_stands_for_its_prefixes_and_large_writes_rank_with_many() {
        let node = |keys: &[(&str, f64, f64)]| {
            let key = |&(prefix, writes, written_bytes): &(&str, _, _)| KeyLoad {
                prefix: prefix.into(),
                writes,
                written_bytes,
                reads: 0.0,
            };
            TopResponse { keys: keys.iter().map(key).collect(), services: Vec::new() }
        };
        let one = node(&[
            ("a/", 100.0, 100.0),
            ("a/b/", 100.0, 100.0),
            ("a/b/hot", 95.0, 95.0),
            ("c/", 30.0, 30.0),
        ]);
        let other = node(&[("c/", 30.0, 30.0), ("c/d", 30.0, 30.0), ("large", 1.0, 1e6)]);
        let shown = TopResponse::sum([one, other]).busiest(3).keys;
        assert!(shown.iter().map(|it| (&*it.prefix, it.writes)).eq([
            ("a/b/hot", 95.0),
            ("large", 1.0),
            ("c/", 60.0)
        ]));
    }
}
