//! Hellos are read before a roll call has ended, so a removed member's key must not be enough to do harm with one.

use super::*;
use crate::message::{Answer, Finding, Hello};
use crate::{DiskState, SimulatedNotary};

/// Member 0 of five has just started. For 20 s these peers, which answer no roll call, tell it of this finding.
fn after_hellos(senders: &[u32], disk: DiskState, finding: Finding) -> Agreement {
    let start = starting(Checkpoint::genesis(members(0..5)), 0, vec![genesis_record(DiskId(0))]);
    let start = Start { notary: Some(Arc::new(SimulatedNotary(MemberId(0)))), disk, ..start };
    let mut victim = Agreement::start(start, NOW).unwrap();
    victim.play(|_| {});
    let (_, sent) = victim.take_hellos().swap_remove(0);
    let Ok(Message::Hello(own)) = Message::decode(&sent) else { panic!("it is a hello") };
    let answer = Some(Answer { process: own.process, finding, has_diverged: finding.differs });
    for number in 1..=40 {
        for &sender in senders {
            let disk = DiskId(sender.into());
            let hello =
                Hello { number, disk, answer, has_majority: true, is_in_doubt: false, ..*own.clone() };
            victim.receive(sender, &Message::Hello(hello.into()));
        }
        victim.tick(ms(500 * number), |_| {});
    }
    victim
}

#[test]
fn one_peer_that_no_roll_call_has_confirmed_cannot_stop_a_replica() {
    let finding = Finding { differs: true, ..Finding::default() };
    let stops = |senders| after_hellos(senders, DiskState::Proven, finding).fork().is_some();
    assert_eq!([&[1][..], &[1, 2]].map(stops), [false, true]);
}

#[test]
fn one_peer_that_no_roll_call_has_confirmed_cannot_make_a_replica_give_up_its_data() {
    let finding = Finding { is_spare: true, ..Finding::default() };
    let gives_up = |senders| after_hellos(senders, DiskState::Moved, finding).is_unprovable();
    assert_eq!([&[1][..], &[1, 2]].map(gives_up), [false, true]);
}
