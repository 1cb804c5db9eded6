//! A bare majority that starts as a chain, so that each replica must count supporters that it cannot reach.

use super::handshake::replica;
use super::*;

fn one_of_seven(id: u32) -> Agreement {
    replica(id, Checkpoint::genesis(members(0..7)))
}

/// Delivers the hellos of members 0 to 3 for this long, on the links that work.
fn greet(replicas: &mut [Agreement; 4], time: Duration, works: impl Fn(usize, usize) -> bool) {
    for _ in 0..time.as_millis() / 50 {
        for from in 0..replicas.len() {
            let sender = &mut replicas[from];
            sender.tick(sender.now + ms(50), |_| {});
            for (to, hello) in sender.take_hellos() {
                if let Some(receiver) = replicas.get_mut(to.0 as usize).filter(|_| works(from, to.0 as usize))
                {
                    receiver.handle_message(receiver.now, MemberId(from as u32), &hello).unwrap();
                }
            }
        }
    }
}

fn is_neighbour(from: usize, to: usize) -> bool {
    from.abs_diff(to) == 1
}

/// The chain, after each replica has had one hello from every other, which `spoil` may have changed.
fn after_one_hello(spoil: impl Fn(&mut Agreement)) -> [Agreement; 4] {
    let mut replicas = [0, 1, 2, 3].map(one_of_seven);
    for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
        if from != to && !is_neighbour(from, to) {
            let mut sender = one_of_seven(from as u32);
            spoil(&mut sender);
            replicas[to].handle_hello(MemberId(from as u32), &sender.hello());
        }
    }
    replicas
}

#[test]
fn a_hello_from_before_the_links_failed_does_not_keep_a_chain_from_being_verified() {
    let mut replicas = after_one_hello(|_| {});
    greet(&mut replicas, ms(3_000), is_neighbour);
    assert!(replicas.iter().all(Agreement::is_verified));
}

#[test]
fn a_peer_that_cannot_hear_us_is_counted_on_the_word_of_another() {
    let mut replicas = [0, 1, 2, 3].map(one_of_seven);
    greet(&mut replicas, ms(3_000), |_, _| false);
    let works = |from, to| is_neighbour(from, to) || [(0, 2), (3, 1)].contains(&(from, to));
    greet(&mut replicas, ms(500), works);
    assert!(replicas.iter().all(Agreement::is_verified));
}

#[test]
fn a_peer_that_differs_or_accuses_us_is_never_counted_on_the_word_of_another() {
    let differs = |sender: &mut Agreement| {
        let mut log = Checkpoint::genesis(members(0..7));
        log.checksum.sum ^= 1;
        sender.history = History::new(log);
    };
    let accuses = |sender: &mut Agreement| {
        let others = (0..4).filter(|id| *id != sender.me().0);
        let counts =
            Vec::from_iter(others.map(|id| (DiskId(id.into()), VoteCount::new(incarnation(id, 0), 0..9))));
        sender.hear_vote_counts(counts);
    };
    for mut replicas in [after_one_hello(differs), after_one_hello(accuses)] {
        greet(&mut replicas, ms(5_000), is_neighbour);
        assert!(!replicas.iter().any(Agreement::is_verified));
    }
}
