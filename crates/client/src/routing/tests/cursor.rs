//! Where a follower's stream goes.

use std::time::Duration;

use quorumline_api::{Code, Entry, Error, SubscribeResponse, subscribe_response::Part};

use crate::Start;
use crate::limits::{AWAY_TIME_MIN, DETOUR, FOLLOWER_LAG_MAX};
use crate::routing::{ConnectionId, Cursor, Prospect, Routes};

const STEP: Duration = Duration::from_millis(20);
const TCP: u64 = 0;

/// Two replicas. Each has a connection over TCP, and one over QUIC unless `quic` is [`TCP`].
struct Two {
    favourite: usize,
    quic: u64,
}

impl Routes for Two {
    fn count(&self) -> usize {
        2
    }

    fn favourite(&self) -> usize {
        self.favourite
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        Some(ConnectionId { replica, generation: self.quic })
    }

    fn prospect(&self, _: usize) -> Prospect {
        Prospect::default()
    }

    fn is_open(&self, connection: ConnectionId) -> bool {
        [TCP, self.quic].contains(&connection.generation)
    }
}

fn follower() -> Cursor {
    Cursor::of_follower(Duration::ZERO, vec![String::new()], 0, None)
}

/// The log grows by 10 in each step and the first replica delivers `delivered`, while the favourite is the second.
/// Returns when the stream leaves the first, if it does within a minute.
fn leaves_at(mut cursor: Cursor, delivered: u64) -> Option<Duration> {
    cursor.choose(Duration::ZERO, &Two { favourite: 0, quic: 1 });
    (0..3000).find_map(|step| {
        let (now, position) = (STEP * step, delivered * u64::from(step));
        cursor.handle_response(
            now,
            10 * u64::from(step),
            SubscribeResponse { position, ..Default::default() },
        );
        (cursor.choose(now, &Two { favourite: 1, quic: 1 })?.replica == 1).then_some(now)
    })
}

#[test]
fn a_follower_leaves_its_source_only_if_that_falls_behind() {
    assert_eq!(leaves_at(follower(), 10), None);
    assert_eq!(leaves_at(follower(), 0), Some(FOLLOWER_LAG_MAX));
    assert!(leaves_at(follower(), 5).is_some_and(|at| at <= 4 * FOLLOWER_LAG_MAX));
    let subscriber = Cursor::new(Duration::ZERO, Start::Now, String::new(), None);
    assert_eq!(leaves_at(subscriber, 10), Some(Duration::ZERO));
}

/// The favourite changes every second, and a new stream takes this long to deliver a page.
/// Returns the cursor after a minute, in which the log ends at 1,000.
fn behind_while_the_favourite_changes(page_time: Duration) -> Cursor {
    let (mut cursor, mut stream) = (follower(), (None, Duration::ZERO));
    for now in (0..3000).map(|step| STEP * step) {
        let source = cursor.choose(now, &Two { favourite: now.as_secs() as usize % 2, quic: 1 });
        if source != stream.0 {
            stream = (source, now + page_time);
        } else if now >= stream.1 {
            let position = cursor.position() + 1;
            cursor.handle_response(
                now,
                1000,
                SubscribeResponse { position, head: 1000, ..Default::default() },
            );
            stream.1 = now + page_time;
        }
    }
    cursor
}

#[test]
fn a_follower_that_is_behind_gives_a_new_source_time_to_deliver() {
    for seconds in [2, 3, 5] {
        let pages = behind_while_the_favourite_changes(Duration::from_secs(seconds)).position();
        assert!(pages >= 30 / seconds, "{pages} pages of {seconds} s in a minute");
    }
}

#[test]
fn a_follower_does_not_stay_with_a_source_that_has_nothing_more() {
    let (mut cursor, now) = (behind_while_the_favourite_changes(Duration::MAX / 2), Duration::from_secs(80));
    let moves = |cursor: &mut Cursor, now, favourite| {
        cursor.choose(now, &Two { favourite, quic: 1 }).unwrap().replica == favourite
    };
    assert!(moves(&mut cursor, now, 0) && moves(&mut cursor, 2 * now, 1));
    cursor.handle_response(2 * now, 1000, SubscribeResponse { position: 1, head: 1, ..Default::default() });
    assert!(moves(&mut cursor, 2 * now + FOLLOWER_LAG_MAX, 0));
}

#[test]
fn a_snapshot_is_not_started_over_each_time_that_udp_returns() {
    let mut cursor = Cursor::new(Duration::ZERO, Start::Snapshot, String::new(), None);
    let mut feed = |quic, part: Part| {
        let source = cursor.choose(Duration::ZERO, &Two { favourite: 0, quic }).unwrap();
        cursor.handle_response(
            Duration::ZERO,
            0,
            SubscribeResponse { part: part.into(), ..Default::default() },
        );
        source.generation
    };
    assert_eq!([TCP, 1, TCP, 2, TCP, 3].map(|quic| feed(quic, Part::Snapshot)), [TCP, 1, TCP, TCP, TCP, TCP]);
    assert_eq!([3, 3].map(|quic| feed(quic, Part::Tail)), [TCP, 3]);
}

#[test]
fn a_session_at_the_greatest_position_does_not_wrap_around() {
    let cursor = Cursor::new(Duration::ZERO, Start::Snapshot, String::new(), None);
    assert_eq!(cursor.request(0, u64::MAX).from, u64::MAX);
}

#[test]
fn a_follower_tries_another_source_if_its_own_is_always_busy() {
    let (mut cursor, routes, mut now) = (follower(), Two { favourite: 0, quic: 1 }, Duration::ZERO);
    let leaves = (0..100).any(|_| {
        let source = cursor.choose(now, &routes).unwrap();
        now += cursor.pause() + STEP;
        cursor.handle_error(now, &routes, 0, Error::new(Code::Busy, "")).unwrap();
        source.replica == 1
    });
    assert!(leaves, "it asks only the busy source");
}

/// A follower that holds a log opens a stream at each of these times, and is told that what it needs is trimmed.
/// Returns which source it asked each time, and whether for a snapshot.
fn asks_when_trimmed<const N: usize>(routes: &impl Routes, times: [Duration; N]) -> [(usize, bool); N] {
    let mut cursor = Cursor::of_follower(Duration::ZERO, vec![String::new()], 7, None);
    times.map(|now| {
        let asked = (cursor.choose(now, routes).unwrap().replica, cursor.request(0, 7).snapshot);
        cursor.handle_error(now, routes, 7, Error::new(Code::Trimmed, "")).unwrap();
        asked
    })
}

#[test]
fn a_follower_gives_up_its_log_for_a_snapshot_only_once_every_source_has_trimmed_what_it_needs() {
    let asks = asks_when_trimmed(&Two { favourite: 0, quic: TCP }, [Duration::ZERO; 3]);
    assert_eq!(asks, [(0, false), (1, false), (0, true)]);
}

#[test]
fn a_follower_waits_only_a_while_for_a_source_that_is_away_before_it_takes_a_snapshot() {
    struct FirstOfTwo;
    impl Routes for FirstOfTwo {
        fn count(&self) -> usize {
            2
        }

        fn favourite(&self) -> usize {
            0
        }

        fn connection(&self, replica: usize) -> Option<ConnectionId> {
            (replica == 0).then_some(ConnectionId { replica, generation: TCP })
        }

        fn prospect(&self, _: usize) -> Prospect {
            Prospect::default()
        }
    }
    let asks = asks_when_trimmed(&FirstOfTwo, [Duration::ZERO, STEP, DETOUR, DETOUR]);
    assert_eq!(asks, [(0, false), (0, false), (0, false), (0, true)]);
}

/// Three connected sources. The first is the favourite.
struct Three {
    failing: Option<usize>,
}

impl Routes for Three {
    fn count(&self) -> usize {
        3
    }

    fn favourite(&self) -> usize {
        0
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        Some(ConnectionId { replica, generation: TCP })
    }

    fn prospect(&self, replica: usize) -> Prospect {
        Prospect { is_failing: self.failing == Some(replica), ..Prospect::default() }
    }
}

/// The chosen source refuses. Returns which it was, and whether the follower is told.
fn refuse(cursor: &mut Cursor, routes: &Three) -> (usize, bool) {
    let source = cursor.choose(Duration::ZERO, routes).unwrap().replica;
    (source, cursor.handle_error(Duration::ZERO, routes, 0, Error::new(Code::Denied, "")).is_err())
}

#[test]
fn a_follower_is_told_of_a_refusal_once_every_source_that_serves_has_refused() {
    let (mut cursor, routes) = (follower(), Three { failing: Some(2) });
    assert_eq!([(); 2].map(|()| refuse(&mut cursor, &routes)), [(0, false), (1, true)]);
}

#[test]
fn a_follower_that_its_favourite_refuses_leaves_a_stand_in_that_is_cut_off() {
    let (mut cursor, routes) = (follower(), Three { failing: None });
    refuse(&mut cursor, &routes);
    assert_eq!(cursor.choose(Duration::ZERO, &routes).unwrap().replica, 1);
    assert_eq!(cursor.choose(STEP, &Three { failing: Some(1) }).unwrap().replica, 2);
}

/// Three sources that all serve, at these distances in milliseconds. The first is the favourite.
struct Hubs {
    distances: [u64; 3],
    positions: [u64; 3],
}

impl Routes for Hubs {
    fn count(&self) -> usize {
        3
    }

    fn favourite(&self) -> usize {
        0
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        Some(ConnectionId { replica, generation: TCP })
    }

    fn prospect(&self, replica: usize) -> Prospect {
        let distance = Duration::from_millis(self.distances[replica]);
        Prospect { distance, round_trip: distance, position: self.positions[replica], ..Prospect::default() }
    }
}

/// At each step, `heads` gives the positions in the sources' heartbeats, and `fed` the position that the first delivers, if any.
/// Returns where the follower goes within 10 s, and when.
fn overtaken(
    distances: [u64; 3],
    heads: impl Fn(u64) -> [u64; 3],
    fed: impl Fn(u64) -> Option<u64>,
) -> Option<(usize, Duration)> {
    let mut cursor = follower();
    (0..500).find_map(|step| {
        let (now, positions) = (STEP * step as u32, heads(step));
        let source = cursor.choose(now, &Hubs { distances, positions }).unwrap().replica;
        if let Some(position) = fed(step) {
            let response = SubscribeResponse { position, head: positions[0], ..Default::default() };
            cursor.handle_response(now, position, response);
        }
        (source != 0).then_some((source, now))
    })
}

const FAR: [u64; 3] = [60, 80, 120];
/// The step at which a second has passed.
const STALL: u64 = 50;

fn until_the_stall(step: u64) -> Option<u64> {
    (step <= STALL).then_some(step)
}

#[test]
fn a_follower_soon_leaves_a_hub_whose_own_feed_has_stalled_for_the_nearest_that_is_ahead() {
    let left_at = Duration::from_millis(1200);
    assert_eq!(overtaken(FAR, |step| [step.min(STALL), step, step], until_the_stall), Some((1, left_at)));
    let two_stall = |step: u64| [step.min(STALL), step.min(STALL), step];
    assert_eq!(overtaken(FAR, two_stall, until_the_stall), Some((2, left_at)));
}

#[test]
fn a_follower_leaves_a_hub_that_delivers_steadily_only_once_that_is_far_behind_another() {
    let behind_by = |steps: u64| overtaken(FAR, move |step| [step, step + steps, 0], Some);
    assert_eq!(behind_by(8), None);
    assert_eq!(behind_by(12).map(|(source, _)| source), Some(1));
}

#[test]
fn no_other_source_is_asked_for_the_log_when_moving_would_not_bring_it_sooner() {
    let the_log_stops = overtaken(FAR, |step| [step.min(STALL); 3], until_the_stall);
    let only_the_feed_stops = overtaken(FAR, |step| [step; 3], until_the_stall);
    let the_link_is_thin = overtaken(FAR, |step| [step / 50 * 50 + 50, step + 50, 0], |step| Some(step / 2));
    let the_hub_is_at_our_site =
        overtaken([0, 80, 120], |step| [step.min(STALL), step, step], until_the_stall);
    assert_eq!([the_log_stops, only_the_feed_stops, the_link_is_thin, the_hub_is_at_our_site], [None; 4]);
}

#[test]
fn a_follower_of_an_idle_cluster_does_not_go_to_a_clone_that_has_written_more() {
    assert_eq!(overtaken(FAR, |step| [STALL, STALL + step, 0], |step| Some(step.min(STALL))), None);
}

#[test]
fn a_follower_of_a_prefix_returns_to_a_nearer_source_after_a_while_and_only_once_that_has_caught_up() {
    let returns_at = |prefix: &str, recovers_at: u64| {
        let mut cursor = Cursor::of_follower(Duration::ZERO, vec![prefix.into()], 0, None);
        (0..500).find_map(|step| {
            let distances = if step == 0 { FAR } else { [120, 60, 200] };
            let positions = [step, if step < recovers_at { step / 2 } else { step }, 0];
            let (now, position) = (STEP * step as u32, step + 1);
            let source = cursor.choose(now, &Hubs { distances, positions }).unwrap().replica;
            cursor.poll_doubt(now);
            let entries = vec![Entry { value: vec![0; 10_000].into(), ..Entry::default() }];
            cursor.handle_response(now, 0, SubscribeResponse { position, entries, ..Default::default() });
            (source == 1).then_some(now)
        })
    };
    assert_eq!([0, 250, 500].map(|at| returns_at("a", at)), [Some(AWAY_TIME_MIN), Some(STEP * 250), None]);
    assert_eq!(returns_at("", 0), None);
}

#[test]
fn a_follower_that_stays_behind_moves_ever_more_seldom_although_it_reaches_where_the_log_once_ended() {
    let (mut cursor, mut source, mut moves) = (follower(), None, 0);
    for step in 0..6000 {
        let (now, head) = (STEP * step as u32, 1000 + 10 * step);
        let chosen = cursor.choose(now, &Two { favourite: step as usize / 10 % 2, quic: 1 });
        moves += usize::from(std::mem::replace(&mut source, chosen) != chosen);
        let response = SubscribeResponse { position: 10 * step, head, ..Default::default() };
        cursor.handle_response(now, head, response);
    }
    assert!(moves <= 10, "{moves} moves in two minutes");
}

#[test]
fn only_a_distant_source_is_asked_to_compress() {
    let takes_packs = |distances| {
        let (mut cursor, routes) = (follower(), Hubs { distances, positions: [0; 3] });
        cursor.choose(Duration::ZERO, &routes);
        cursor.takes_packs(&routes)
    };
    assert_eq!([FAR, [1, 80, 120]].map(takes_packs), [true, false]);
}

fn trimmed() -> Error {
    Error { first_position: 100, ..Error::new(Code::Trimmed, "") }
}

/// A subscription that the first two sources have told `TRIMMED`, and that has gone on to the third.
fn at_its_last_source(routes: &Three) -> Cursor {
    let mut cursor = Cursor::new(Duration::ZERO, Start::Position(8), String::new(), None);
    for _ in 0..2 {
        cursor.choose(Duration::ZERO, routes);
        cursor.handle_error(Duration::ZERO, routes, 99, trimmed()).unwrap();
    }
    assert_eq!(cursor.choose(Duration::ZERO, routes).unwrap().replica, 2);
    cursor
}

#[test]
fn a_follower_of_other_prefixes_does_not_hide_that_the_log_is_trimmed() {
    let routes = &Three { failing: None };
    let not_kept = Error { not_kept: true, ..Error::new(Code::Invalid, "") };
    assert_eq!(at_its_last_source(routes).handle_error(STEP, routes, 99, not_kept), Err(trimmed()));
}

#[test]
fn a_source_that_is_cut_off_hides_that_the_log_is_trimmed_only_while_it_has_more() {
    let routes = &Three { failing: Some(2) };
    let mut cursor = at_its_last_source(routes);
    let results = [(0, 8), (1, 9), (2, 9), (3, 9)].map(|(times, position)| {
        cursor.handle_response(DETOUR * times, 99, SubscribeResponse { position, ..Default::default() });
        cursor.check_progress(DETOUR * times, routes)
    });
    assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(trimmed())]);
}
