use super::super::fetch::Fetch;
use super::super::peers::Peers;
use super::*;

/// A fetch that may have four requests under way, and starts with two positions in each.
struct Scene(Fetch, Peers);

impl Scene {
    fn new(peers: u32, latest_at: Option<u64>) -> Self {
        Self(Fetch::new(0..999, latest_at, &limits()), Peers::new((0..peers).collect()))
    }

    /// The peer and the positions of each new request.
    fn requests(&mut self) -> Vec<(u32, Range<u64>)> {
        let requests = std::iter::from_fn(|| self.0.poll_request(&mut self.1));
        requests.map(|request| (request.peer, positions_of(&request))).collect()
    }

    fn reply(&mut self, id: u64, end: u64, cost: u64, positions: &[u64]) -> bool {
        let frames =
            positions.iter().flat_map(|at| Frame::new(&entry(*at), None).block().bytes().clone()).collect();
        self.1.handle_response(id, None, |_| false);
        self.0.handle_reply(
            id,
            Reply::Entries(Entries {
                end,
                frames,
                cost,
                bounds: Bounds::NONE,
                floors: crate::retention::Floors::flat(0),
                superseded: Vec::new(),
                log_bytes: 0,
                replicated_to: 0,
                undelimited_to: 0,
                history: Default::default(),
            }),
        )
    }

    /// Answers in full, at just the cost that is aimed for, and gives the requests that follow.
    fn answer(&mut self, id: u64, end: u64) -> Vec<(u32, Range<u64>)> {
        assert!(self.reply(id, end, 256, &[]));
        self.requests()
    }
}

#[test]
fn requests_under_way_and_replies_that_wait_for_an_earlier_one_are_bounded() {
    let mut scene = Scene::new(1, Some(999));
    assert_eq!(scene.requests().len(), 4);
    assert!((1..12).map(|id| scene.answer(id, 2 * id + 2).len()).eq([1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0]));
}

#[test]
fn a_request_is_sized_by_the_last_reply_and_grows_at_most_eightfold() {
    for (cost, end) in [(512, 9), (64, 16), (0, 24)] {
        let mut scene = Scene::new(1, Some(999));
        scene.requests();
        scene.reply(0, 2, cost, &[]);
        assert_eq!(scene.requests(), [(0, 8..end)]);
    }
}

#[test]
fn the_nearer_half_of_the_peers_share_the_work_and_an_idle_one_stands_in_for_the_oldest_request() {
    let peers =
        |count| Scene::new(count, Some(999)).requests().iter().map(|(peer, _)| *peer).collect::<Vec<_>>();
    assert_eq!([peers(2), peers(9)], [vec![0, 0, 0, 0, 1], vec![0, 1, 2, 0]]);

    let mut scene = Scene::new(3, Some(999));
    assert_eq!(scene.requests(), [(0, 0..2), (1, 2..4), (0, 4..6), (1, 6..8), (2, 0..2)]);
    assert_eq!(scene.answer(2, 6), [(1, 8..10)], "the first peer is late");
}

#[test]
fn a_request_that_four_later_ones_have_overtaken_is_asked_of_a_busy_peer_too() {
    let mut scene = Scene::new(2, Some(999));
    scene.requests();
    assert!([(0, 2), (2, 6), (3, 8), (5, 10)].into_iter().all(|(id, end)| scene.answer(id, end).len() == 1));
    assert_eq!(scene.answer(6, 12), [(1, 2..4), (0, 16..18)]);
}

#[test]
fn a_range_is_asked_for_anew_only_once_both_its_request_and_its_hedge_have_failed() {
    let mut scene = Scene::new(2, Some(999));
    scene.requests();
    assert!(!scene.reply(0, 0, 0, &[]) && !scene.0.awaits(0) && scene.0.awaits(4));
    assert!(!scene.reply(4, 0, 0, &[]) && scene.requests()[0] == (0, 0..2));
}

#[test]
fn a_reply_must_have_its_entries_in_order_and_all_of_them_if_all_were_asked_for() {
    let is_taken = |latest_at, positions: &[u64]| {
        let mut scene = Scene::new(1, latest_at);
        scene.requests();
        scene.reply(0, 2, 1, positions)
    };
    assert!(is_taken(None, &[0, 1]) && is_taken(Some(999), &[1]));
    assert!(!is_taken(None, &[1]) && !is_taken(None, &[1, 1]) && !is_taken(Some(999), &[2]));

    let mut scene = Scene::new(1, Some(999));
    scene.requests();
    assert!(!scene.reply(0, 3, 1, &[]), "it goes further than was asked");
}
