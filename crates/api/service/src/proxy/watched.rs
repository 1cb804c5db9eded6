//! Which prefixes the proxy's one feed carries, beside the rights.
//!
//! Watches say what they wish for, and the feed asks its source for that. A wish is only advice. A watch takes entries from the
//! feed only where the feed is known to have carried all its prefixes, and otherwise catches up by itself.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::limits::{WISH_AGE_MAX, WISH_INTERVAL};

#[derive(Default)]
pub struct Watched {
    state: Mutex<State>,
    has_new_wish: Notify,
}

#[derive(Default)]
struct State {
    /// When each was last wished for.
    wished: BTreeMap<String, Instant>,
    /// For each, the position after which the feed has had all its entries. One may begin with another.
    carried: BTreeMap<String, u64>,
    /// Counts the changes of `carried`.
    generation: u64,
}

impl State {
    fn carried_since(&self, prefix: &str) -> Option<u64> {
        let beginnings = prefix.char_indices().map(|(end, _)| &prefix[..end]).chain([prefix]);
        beginnings.filter_map(|beginning| self.carried.get(beginning).copied()).min()
    }
}

impl Watched {
    /// Returns after a wish for a prefix that the feed does not carry. Only one task may use it.
    pub async fn new_wish(&self) {
        self.has_new_wish.notified().await;
    }

    /// What the feed should carry. That stays `present` while it serves every wish, and half of it is still wished for.
    pub fn plan(&self, present: &Prefixes, is_readable: impl Fn(&str) -> bool) -> Prefixes {
        let wished = {
            let mut state = self.state.lock();
            state.wished.retain(|_, at| at.elapsed() < WISH_AGE_MAX);
            Prefixes::new(state.wished.keys().filter(|prefix| is_readable(prefix)))
        };
        let wanted = widen(&wished, PREFIXES_MAX - 1, &is_readable);
        let is_idle = |prefix: &&String| !wanted.cover(prefix.as_bytes());
        let has_idle = present.as_slice().iter().filter(is_idle).count() * 2 >= present.as_slice().len();
        match wished.as_slice().iter().all(|prefix| present.cover(prefix.as_bytes())) && !has_idle {
            true => present.clone(),
            false => Prefixes::new(wanted.as_slice().iter().take(PREFIXES_MAX - 1)),
        }
    }

    /// The feed has every entry with these prefixes after `position`, and from now on no others.
    pub fn handle_feed(&self, prefixes: &Prefixes, position: u64) {
        let mut state = self.state.lock();
        let kept =
            prefixes.as_slice().iter().map(|it| (it.clone(), state.carried_since(it).unwrap_or(position)));
        let mut carried = BTreeMap::from_iter(kept);
        // What a wider prefix replaces has been carried for longer, and its watches may not have reached `position`.
        for (prefix, since) in &state.carried {
            if prefixes.cover(prefix.as_bytes()) && carried.len() < 4 * PREFIXES_MAX {
                carried.entry(prefix.clone()).or_insert(*since);
            }
        }
        (state.carried, state.generation) = (carried, state.generation + 1);
    }
}

/// One watch's prefixes, or those of one stream of etcd's watches.
pub struct Wish {
    pub prefixes: Prefixes,
    repeat_at: Instant,
    /// A generation, and since when the feed then carried all the prefixes.
    known: Option<(u64, Option<u64>)>,
}

impl Wish {
    pub fn new(prefixes: Prefixes) -> Self {
        Self { prefixes, repeat_at: Instant::now(), known: None }
    }

    /// Whether the feed has had every wanted entry after `position`. Ask again after taking pages from it.
    pub fn is_carried_after(&mut self, watched: &Watched, position: u64) -> bool {
        let (mut state, now) = (watched.state.lock(), Instant::now());
        self.known.take_if(|(generation, _)| *generation != state.generation);
        let (_, since) = *self.known.get_or_insert_with(|| {
            let mut each = self.prefixes.as_slice().iter().map(|prefix| state.carried_since(prefix));
            (state.generation, each.try_fold(0, |latest, since| Some(since?.max(latest))))
        });
        if now >= self.repeat_at {
            self.repeat_at = now + WISH_INTERVAL;
            state.wished.extend(self.prefixes.as_slice().iter().map(|prefix| (prefix.clone(), now)));
            if since.is_none() {
                watched.has_new_wish.notify_one();
            }
        }
        since.is_some_and(|since| since <= position)
    }
}

/// Shortens the longest prefixes until there are at most `count_max`. None is shortened beyond what may be read, so more can remain.
pub fn widen(prefixes: &Prefixes, count_max: usize, is_readable: impl Fn(&str) -> bool) -> Prefixes {
    if prefixes.as_slice().len() <= count_max {
        return prefixes.clone();
    }
    let ends = |prefix: &str| Vec::from_iter(prefix.char_indices().map(|(end, _)| end));
    let shortest = Vec::from_iter(prefixes.as_slice().iter().map(|prefix| {
        let ends = ends(prefix);
        ends.get(ends.partition_point(|end| !is_readable(&prefix[..*end]))).map_or(prefix.len(), |end| *end)
    }));
    let cut = |length: usize| {
        let all = prefixes.as_slice().iter().zip(&shortest);
        Prefixes::new(
            all.map(|(prefix, shortest)| &prefix[..prefix.floor_char_boundary(length).max(*shortest)]),
        )
    };
    let lengths = Vec::from_iter(0..prefixes.as_slice().iter().map(String::len).max().unwrap_or(0));
    // Never fewer than the rights allow, so that wider prefixes gain something.
    let goal = count_max.max(cut(0).as_slice().len());
    cut(lengths.partition_point(|length| cut(*length).as_slice().len() <= goal).saturating_sub(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_prefixes_become_few_but_none_that_may_not_be_read() {
        let keys = Prefixes::new((0..300).map(|n| format!("{}/{n:03}", ["a", "b", "é"][n % 3])));
        let widened = |max, rule: fn(&str) -> bool| widen(&keys, max, rule).as_slice().to_vec();
        assert_eq!(widened(1, |_| true), [""]);
        assert_eq!(widened(1, |it| it.contains('/')), ["a/", "b/", "é/"]);
        for max in [9, 63, 300] {
            let widened = widen(&keys, max, |_| true);
            assert!(widened.as_slice().len() <= max && widened.as_slice().len() >= 6);
            assert!(keys.as_slice().iter().all(|key| widened.cover(key.as_bytes())));
        }
    }

    #[tokio::test]
    async fn a_watch_is_fed_only_from_where_the_feed_has_carried_all_its_prefixes() {
        let (watched, mut wish) = (Watched::default(), Wish::new(Prefixes::new(["a/x", "b/"])));
        let mut carry = |prefixes: &[&str], position| {
            watched.handle_feed(&Prefixes::new(prefixes.iter().copied()), position);
            (0..99).find(|after| wish.is_carried_after(&watched, *after))
        };
        assert_eq!(carry(&["a/x"], 5), None);
        assert_eq!(carry(&["a/x", "b/"], 10), Some(10));
        assert_eq!(carry(&[""], 20), Some(10));
        assert_eq!(carry(&["a/", "b/"], 30), Some(10));
        assert_eq!(carry(&["a/"], 40), None);
        assert_eq!(carry(&["a/", "b/"], 50), Some(50));
    }
}
