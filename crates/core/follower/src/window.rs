//! How much of one service's calls a follower has under way at its sources.
//!
//! All calls share one connection, in order of arrival, so whatever one service has under way lies in front of everyone's
//! next call. A service may therefore have under way only what it has had answered within the last *horizon*, and
//! [`WINDOW_BYTES_MIN`] more. Its other calls wait here.
//!
//! The horizon is somewhat longer than a call takes over an empty link. So while the link has room the window about doubles
//! with each round trip, and once it is full, only the horizon's excess queues up there. Requests and answers are counted
//! apart, since a link may be thinner one way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::limits::{
    ANSWER_BYTES_GUESS, HORIZON_MAX, HORIZON_MIN, OVERTAKING_BYTES_MAX, WINDOW_BYTES_MIN, WINDOW_WAIT_MAX,
};

#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// Calls that came over one connection leave in order.
    pub connection: u64,
    pub bytes: usize,
    /// Whether its answer may be large.
    pub reads: bool,
    /// Whether it only renews leases, and follows no other append. It need not wait for its connection's earlier calls.
    pub renews: bool,
    /// `None` unless it is an append with an ID.
    pub place: Option<Place>,
}

/// Where an append stands among those of its client, as its request says.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub client: u64,
    pub sequence: u64,
    /// The sequence number of its predecessor in an ordered stream, or 0.
    pub after: u64,
}

/// A connection that has calls waiting.
#[derive(Default)]
struct Connection {
    waiting: usize,
    /// The sequence numbers and clients of refused appends whose successors may be waiting. No more than `waiting` are kept.
    refused: BTreeSet<(u64, u64)>,
}

impl Connection {
    fn follows_refused(&self, place: Place) -> bool {
        place.after != 0 && self.refused.contains(&(place.after, place.client))
    }

    fn handle_leaving(&mut self, call: Call, is_refused: bool) {
        self.waiting -= 1;
        if let Some(Place { client, sequence, after }) = call.place {
            self.refused.remove(&(after, client));
            if is_refused {
                self.refused.insert((sequence, client));
            } else {
                self.refused.remove(&(sequence, client));
            }
        }
        while self.refused.len() > self.waiting {
            self.refused.pop_first();
        }
    }
}

/// A call's part of the window. It goes back to [`Window::handle_end`].
#[derive(Debug)]
pub struct Pass {
    call: Call,
    has_overtaken: bool,
}

/// It holds a `T` for each call that waits. The driver bounds their number.
pub struct Window<T> {
    /// Each with the time at which it has waited too long.
    waiting: VecDeque<(Call, Duration, T)>,
    waiting_by_connection: BTreeMap<u64, Connection>,
    request_bytes: usize,
    overtaking_bytes: usize,
    open_reads: usize,
    /// What each of those is expected to bring. It rises at once and falls slowly.
    answer_bytes: usize,
    /// The bytes of requests and of answers that have crossed the link. They fade with the horizon.
    carried: [f64; 2],
    as_of: Duration,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            waiting_by_connection: BTreeMap::new(),
            request_bytes: 0,
            overtaking_bytes: 0,
            open_reads: 0,
            answer_bytes: ANSWER_BYTES_GUESS,
            carried: [0.0; 2],
            as_of: Duration::ZERO,
        }
    }
}

impl<T> Window<T> {
    /// Call this before any other method. `least_wait` is how long a call would take over an empty link.
    pub fn advance(&mut self, now: Duration, least_wait: Duration) {
        let horizon = (HORIZON_MIN + 2 * least_wait).min(HORIZON_MAX);
        let kept = (-now.saturating_sub(self.as_of).div_duration_f64(horizon)).exp();
        (self.carried, self.as_of) = (self.carried.map(|bytes| bytes * kept), now);
    }

    /// Queues a call, or gives it back if it may leave before those that wait. A small one from another connection may: on an
    /// open port all callers are one service. So may a renewal.
    pub fn handle_call(&mut self, call: Call, item: T) -> Option<(T, Pass)> {
        let bytes = call.bytes + if call.reads { self.answer_bytes } else { 0 };
        let would_wait = !self.waiting.is_empty() || !self.has_room_for(call);
        if would_wait
            && (call.renews || !self.waiting_by_connection.contains_key(&call.connection))
            && self.overtaking_bytes + bytes <= OVERTAKING_BYTES_MAX
        {
            return Some((item, self.open(call, true)));
        }
        self.waiting_by_connection.entry(call.connection).or_default().waiting += 1;
        self.waiting.push_back((call, self.as_of + WINDOW_WAIT_MAX, item));
        None
    }

    /// The next call to send. One without a pass is to be refused: it has waited too long, or it follows a refused one in an
    /// ordered stream, and would cross the link only to be out of order.
    pub fn poll(&mut self) -> Option<(T, Option<Pass>)> {
        let &(call, deadline, _) = self.waiting.front()?;
        let has_room = self.has_room_for(call);
        let connection = self.waiting_by_connection.get_mut(&call.connection)?;
        let is_refused =
            self.as_of >= deadline || call.place.is_some_and(|it| connection.follows_refused(it));
        if !is_refused && !has_room {
            return None;
        }
        connection.handle_leaving(call, is_refused);
        if connection.waiting == 0 {
            self.waiting_by_connection.remove(&call.connection);
        }
        let (.., item) = self.waiting.pop_front()?;
        Some((item, (!is_refused).then(|| self.open(call, false))))
    }

    /// `answer_bytes` is `None` if the call has failed, which says nothing of the next answer's size.
    pub fn handle_end(&mut self, Pass { call, has_overtaken }: Pass, answer_bytes: Option<usize>) {
        self.request_bytes -= call.bytes;
        self.overtaking_bytes -= if has_overtaken { call.bytes } else { 0 };
        self.open_reads -= usize::from(call.reads);
        self.carried[0] += call.bytes as f64;
        if let Some(bytes) = answer_bytes.filter(|_| call.reads) {
            self.answer_bytes = bytes.max(self.answer_bytes - self.answer_bytes / 8);
            // Credited as it is charged, or small answers among large ones would shut the window.
            self.carried[1] += self.answer_bytes as f64;
        }
    }

    /// Whether a new window would do as well.
    pub fn is_unused(&self, now: Duration) -> bool {
        self.request_bytes == 0 && self.waiting.is_empty() && now > self.as_of + 2 * HORIZON_MAX
    }

    /// The last call may go beyond the window, so a call of any size gets its turn.
    fn has_room_for(&self, call: Call) -> bool {
        let [requests, answers] = self.carried.map(|bytes| WINDOW_BYTES_MIN + bytes as usize);
        self.request_bytes < requests && (!call.reads || self.open_reads * self.answer_bytes < answers)
    }

    fn open(&mut self, call: Call, has_overtaken: bool) -> Pass {
        let call = Call { bytes: call.bytes.max(1), ..call };
        self.request_bytes += call.bytes;
        self.overtaking_bytes += if has_overtaken { call.bytes } else { 0 };
        self.open_reads += usize::from(call.reads);
        Pass { call, has_overtaken }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: Call = Call { connection: 1, bytes: 500_000, reads: false, renews: false, place: None };
    const SMALL: Call = Call { bytes: 100, ..LARGE };

    /// Floods a link for 9 s. Returns the share of it that was used, and the longest queue there in seconds, both of the last 5 s.
    fn flood(call: Call, answer_bytes: usize, bytes_per_s: f64, least_wait_ms: u64) -> (f64, f64) {
        let (mut window, mut open, least_wait) =
            (Window::default(), VecDeque::new(), Duration::from_millis(least_wait_ms));
        let transfer = Duration::from_secs_f64((call.bytes + answer_bytes) as f64 / bytes_per_s);
        (0..10_000).for_each(|_| _ = window.handle_call(call, ()));
        let [mut now, mut free_at, mut used, mut queue] = [Duration::ZERO; 4];
        while now.as_secs() < 9 {
            while let Some(((), pass)) = window.poll() {
                free_at = free_at.max(now) + transfer;
                open.push_back((free_at + least_wait, pass.unwrap()));
            }
            if now.as_secs() >= 4 {
                (used, queue) = (used + transfer, queue.max(free_at.saturating_sub(now)));
            }
            let pass;
            (now, pass) = open.pop_front().unwrap();
            window.advance(now, least_wait);
            window.handle_end(pass, Some(answer_bytes));
        }
        (used.as_secs_f64() / 5.0, queue.as_secs_f64())
    }

    #[test]
    fn a_flood_fills_any_link_and_leaves_a_short_queue_there() {
        for (call, answer_bytes) in [(LARGE, 10), (Call { reads: true, ..SMALL }, 2_000_000)] {
            for (bytes_per_s, least_wait_ms) in [(12e6, 2), (12e6, 300), (120e6, 2), (120e6, 300)] {
                let (used, queue) = flood(call, answer_bytes, bytes_per_s, least_wait_ms);
                assert!(used > 0.95 && queue < 0.8, "{call:?} {bytes_per_s} {least_wait_ms}: {used} {queue}");
            }
        }
    }

    /// A caller that may have 32 MiB open offers so many calls of 100 kB in each tenth of a second, in which the link carries
    /// one. Returns how many the window has refused, and how many were answered within a library's patience of 20 s.
    fn over_a_thin_link(offered: impl Fn(u32) -> usize) -> (usize, usize) {
        let (mut window, mut link) = (Window::default(), VecDeque::new());
        let (mut refused, mut in_time) = (0, 0);
        for tick in 0..=3000 {
            window.advance(Duration::from_millis(100) * tick, Duration::ZERO);
            if let Some((came_at, pass)) = link.pop_front() {
                window.handle_end(pass, Some(10));
                in_time += usize::from(tick - came_at <= 200);
            }
            let room = (32 << 20) / 100_000 - window.waiting.len() - link.len();
            for _ in 0..offered(tick).min(room) {
                window.handle_call(Call { bytes: 100_000, ..LARGE }, tick);
            }
            while let Some((came_at, pass)) = window.poll() {
                refused += usize::from(pass.is_none());
                link.extend(pass.map(|pass| (came_at, pass)));
            }
        }
        (refused, in_time)
    }

    #[test]
    fn under_lasting_overload_the_link_carries_only_calls_whose_callers_still_wait() {
        assert_eq!(over_a_thin_link(|_| 2).1, 3000);
    }

    #[test]
    fn a_burst_within_a_callers_share_is_refused_only_where_it_waits_too_long_for_the_link() {
        let refused = |calls| over_a_thin_link(|tick| if tick == 0 { calls } else { 0 }).0;
        assert_eq!(refused(100), 0);
        assert!((1..=200).contains(&refused(300)));
    }

    /// Another service's call waits for the link's queue. At 8 Mbit/s, one large call takes half a second.
    #[test]
    fn a_flood_delays_other_services_by_one_or_two_of_its_calls() {
        let (_, queue) = flood(LARGE, 10, 1e6, 2);
        assert!((0.5..1.1).contains(&queue), "{queue} s");
    }

    #[test]
    fn only_a_few_small_calls_overtake_and_never_those_of_their_connection() {
        let mut window = Window::default();
        assert!([LARGE, LARGE, SMALL].iter().all(|call| window.handle_call(*call, ()).is_none()));
        assert!(window.handle_call(Call { connection: 2, ..LARGE }, ()).is_none());
        let overtaking =
            (3..1000).filter_map(|connection| window.handle_call(Call { connection, ..SMALL }, ()));
        assert_eq!(overtaking.count(), OVERTAKING_BYTES_MAX / SMALL.bytes);
    }

    #[test]
    fn the_rest_of_a_stream_is_refused_with_an_append_and_its_retry_is_not() {
        let append =
            |client, sequence, after| Call { place: Some(Place { client, sequence, after }), ..SMALL };
        let mut window = Window::default();
        window.handle_call(append(7, 1, 0), "expired");
        window.advance(WINDOW_WAIT_MAX / 2, Duration::ZERO);
        window.handle_call(append(8, 2, 1), "another client");
        window.handle_call(append(7, 2, 1), "successor");
        window.handle_call(append(7, 3, 0), "unordered");
        window.handle_call(append(7, 4, 2), "successor");
        for (sequence, after) in [(1, 0), (2, 1), (4, 2)] {
            window.handle_call(append(7, sequence, after), "retry");
        }
        window.handle_call(append(7, 5, 4), "new");
        window.advance(WINDOW_WAIT_MAX, Duration::ZERO);
        let sent = Vec::from_iter(
            std::iter::from_fn(|| window.poll()).filter_map(|(name, pass)| pass.map(|_| name)),
        );
        assert_eq!(sent, ["another client", "unordered", "retry", "retry", "retry", "new"]);
    }

    #[test]
    fn answers_of_mixed_sizes_do_not_shut_the_window_on_an_empty_link() {
        for every in [2, 6, 9, 20, 100] {
            let (mut window, mut open, mut answered) = (Window::default(), Vec::new(), 0);
            let round_trip = Duration::from_millis(200);
            for round in 0..200 {
                window.advance(round_trip * round, round_trip);
                for pass in open.drain(..) {
                    answered += 1;
                    window.handle_end(pass, Some(if answered % every == 0 { 500_000 } else { 100 }));
                }
                for _ in 0..10 {
                    open.extend(window.handle_call(Call { reads: true, ..SMALL }, round).map(|it| it.1));
                }
                while let Some((came_in, pass)) = window.poll() {
                    assert!(
                        round - came_in <= 5,
                        "one in {every} is large, and a call waits until round {round}"
                    );
                    open.extend(pass);
                }
            }
        }
    }

    #[test]
    fn a_call_that_has_waited_too_long_is_never_sent() {
        let mut window = Window::default();
        (0..2).for_each(|number| _ = window.handle_call(LARGE, number));
        let Some((0, Some(pass))) = window.poll() else { panic!("the first has room") };
        assert!(window.poll().is_none());
        window.advance(WINDOW_WAIT_MAX, Duration::ZERO);
        assert!(!window.is_unused(Duration::MAX));
        window.handle_end(pass, None);
        assert!(matches!(window.poll(), Some((1, None))));
        assert!(window.is_unused(Duration::MAX) && window.waiting_by_connection.is_empty());
    }
}
