//! Four of seven must finish a slot whose round was cut off. Tunnels join any two of them, whichever links are left.

use super::handshake::{replica, talk};
use super::*;

/// Seven voters, in an era with or without a first proposer.
fn seven(is_hedged: bool) -> (Vec<Agreement>, SlotId) {
    let order = Vec::from_iter(is_hedged.then(|| incarnation(6, 1)));
    let log =
        Checkpoint { era: Era::new(members(0..7).into(), 1, order), ..Checkpoint::genesis(members(0..7)) };
    let mut replicas = Vec::from_iter((0..7).map(|id| replica(id, log.clone())));
    talk(&mut replicas);
    assert!(replicas.iter().all(|replica| replica.identity.may_vote()));
    (replicas, log.next_slot())
}

fn empty() -> Arc<Value> {
    Arc::new(Value { cut: Cut::default(), next: None })
}

/// One replica takes in its news and syncs, and its messages reach those to whom the link `works`.
fn turn(replicas: &mut [Agreement], from: usize, works: impl Fn(usize) -> bool) {
    replicas[from].play(|_| {});
    replicas[from].sync();
    for (to, messages) in replicas[from].take_messages() {
        if let Some(receiver) = replicas.get_mut(to.0 as usize).filter(|_| works(to.0 as usize)) {
            for message in messages {
                receiver.handle_message(receiver.now, MemberId(from as u32), &message).unwrap();
            }
        }
    }
}

/// Whether members 0 to 3 apply the slot within a minute, on links that lose nothing.
fn finishes(replicas: &mut [Agreement], slot: SlotId) -> bool {
    let four = &mut replicas[..4];
    (0..300).any(|_| {
        for from in 0..4 {
            four[from].tick(four[from].now + ms(200), |moves| moves.retry_slot(slot));
            turn(four, from, |_| true);
        }
        four.iter().all(|replica| replica.applied().slot >= slot.number)
    })
}

#[test]
fn a_bare_majority_asks_again_for_a_register_that_lacks_the_best_proposal() {
    for step in [5, 6] {
        let (mut replicas, slot) = seven(false);
        // The last that 1 hears from 3, and 2 from 0, is from before the better proposal of 2 has spread.
        for (id, priority, reaches) in [(3, 1, 1), (0, 1, 2), (1, 1, 0), (2, 2, 3)] {
            let Agreement { recorder, wal, now, .. } = &mut replicas[id];
            recorder.vote(*now, slot, wal, |register| {
                register.record(step, Proposal { priority, value: empty() })
            });
            turn(&mut replicas, id, |to| to == reaches);
        }
        assert!(finishes(&mut replicas, slot), "it is stuck at step {step}");
    }
}

#[test]
fn a_bare_majority_finishes_a_split_opening() {
    let (mut replicas, slot) = seven(true);
    replicas[6].recorder.hear_opening(NOW, slot, empty());
    replicas[..4].iter_mut().for_each(|replica| replica.play(|moves| moves.hedge()));
    // 2 sees a majority hedge and proposes the handover. 6 carries its own value, and leads the rest to phase 1 with it.
    let votes: [(usize, &[usize]); 7] =
        [(0, &[2, 6]), (1, &[2, 6]), (3, &[2, 6]), (2, &[]), (2, &[]), (6, &[]), (6, &[0, 1, 3])];
    let last: [(usize, &[usize]); 3] = [(3, &[1]), (0, &[2]), (2, &[1, 3])];
    for (from, reaches) in [&votes[..], &votes[..4], &votes[6..], &last].concat() {
        turn(&mut replicas, from, |to| reaches.contains(&to));
    }
    assert!(finishes(&mut replicas, slot));
}
