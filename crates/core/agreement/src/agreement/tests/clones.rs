//! A copy's disk starts together with the one replica that knows better, and with a majority that does not.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::handshake::written_by;
use super::*;
use crate::wal::{Base, Record};

const COPY: u32 = 0;
const WITNESS: u32 = 3;
/// Each disk had made this many votes when the cluster was copied.
const VOTES_AT_COPY: u64 = 3;

/// A replica that remembers how many votes the disks of [`COPY`] and [`WITNESS`] have made in one `life` since the copy.
fn replica(me: u32, life: u64, votes_since: [u64; 2]) -> Agreement {
    let count = |id: u32, incarnation, votes| (DiskId(id.into()), VoteCount::new(incarnation, votes));
    let mut counts: Vec<_> = (0..5).map(|id| count(id, incarnation(id, 1), 0..VOTES_AT_COPY)).collect();
    let mut votes = VOTES_AT_COPY;
    for (id, since) in [COPY, WITNESS].into_iter().zip(votes_since).filter(|_| life > 0) {
        counts.push(count(
            id,
            Incarnation { nonce: life, ..incarnation(id, 2) },
            VOTES_AT_COPY..VOTES_AT_COPY + since,
        ));
        votes += if id == me { since } else { 0 };
    }
    let base = Base { disk: DiskId(me.into()), generation: 2, votes, retired: LogPoint::default() };
    let records = vec![encode(&Record::Base(base)), encode(&Record::VoteCounts(counts))];
    let start = Start { me: MemberId(me), seed: [me as u8; 32], ..starting(written_by([]), 0, records) };
    Agreement::start(Start { start_grace: Duration::ZERO, ..start }, NOW).unwrap()
}

/// Four of five replicas, in the order of their IDs. The two in the middle may have synced nothing since the copy.
fn cluster(votes_in_copy: [u64; 2], is_majority_informed: bool) -> Vec<Agreement> {
    let third_party = |id| replica(id, is_majority_informed.into(), [20; 2]);
    vec![replica(COPY, 2, votes_in_copy), third_party(1), third_party(2), replica(WITNESS, 1, [20; 2])]
}

/// Runs for five seconds. Each message takes 10 to 19 ms, so every first hello arrives before any answer.
fn talk(
    replicas: &mut [Agreement],
    seed: u64,
    is_cut: impl Fn(u32, u32, Duration) -> bool,
    check: impl Fn(&[Agreement]),
) {
    let (mut rng, mut under_way) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let start = replicas[0].now;
    for now in (0..5_000).step_by(5).map(|time| start + ms(time)) {
        for replica in replicas.iter_mut().filter(|replica| replica.fork().is_none()) {
            let me = replica.me();
            for (_, from, _, message) in under_way.extract_if(.., |(at, _, to, _)| *at <= now && *to == me) {
                replica.handle_message(now, from, &message).unwrap();
            }
            replica.tick(now, |_| {});
            replica.sync();
            let mut messages = replica.take_hellos();
            for (to, rest) in replica.take_messages() {
                messages.extend(rest.into_iter().map(|message| (to, message)));
            }
            for (to, message) in messages.into_iter().filter(|(to, _)| to.0 < 4 && !is_cut(me.0, to.0, now)) {
                under_way.push((now + ms(rng.random_range(10..20)), me, to, message));
            }
        }
        check(replicas);
    }
}

fn is_copy_kept_out(replicas: &[Agreement]) {
    let copy = &replicas[0];
    assert!(copy.identity.disk() != DiskId(0) || !(copy.is_verified() || copy.may_vote()));
}

#[test]
fn replicas_that_fit_both_histories_cannot_verify_a_disk_against_a_peer_that_remembers_its_lost_votes() {
    for (seed, votes_in_copy) in (0..).zip([[0, 0], [2, 0], [0, 2], [2, 2]].repeat(2)) {
        let mut replicas = cluster(votes_in_copy, false);
        talk(&mut replicas, seed, |_, _, _| false, is_copy_kept_out);
        assert!(replicas[1..].iter().all(Agreement::is_voter), "{votes_in_copy:?}");
    }
}

#[test]
fn a_copys_disk_does_not_hold_back_a_majority_that_knows_better_or_that_cannot_hear_it() {
    for (is_heard, within) in [(true, ms(500)), (false, ms(2_500))] {
        let is_cut = |from, to, _| !is_heard && from == COPY && to != WITNESS;
        talk(&mut cluster([2, 2], true), 0, is_cut, |replicas| {
            is_copy_kept_out(replicas);
            assert!(replicas[3].now < within || replicas[1..].iter().all(Agreement::is_voter));
        });
    }
}

#[test]
fn a_copys_disk_is_kept_out_although_it_has_made_more_votes_than_the_original() {
    for (seed, votes_in_copy) in (0..).zip([[20, 0], [21, 2], [500, 20]]) {
        let mut replicas = cluster(votes_in_copy, true);
        talk(&mut replicas, seed, |_, _, _| false, is_copy_kept_out);
        assert!(replicas[0].fork().is_some() && replicas[1..].iter().all(Agreement::is_voter));
    }
}

#[test]
fn a_disk_that_was_verified_before_a_witness_reached_it_completes_no_majority_while_it_hears_that() {
    let mut replicas = cluster([0, 0], false);
    replicas[0].identity = crate::identity::Identity::new(DiskId(0), GRACE);
    replicas[0].identity.standing.proven_from = None;
    replicas[0].begin_incarnation_after(incarnation(COPY, 3));
    // The witness has another log, and reaches only the copy's disk.
    replicas[3].history = History::new(written_by([incarnation(4, 1)]));
    replicas[0].history = History::new(written_by([incarnation(4, 2)]));
    let is_cut = |from, to, now| [from, to].contains(&WITNESS) && (from + to != WITNESS || now < ms(100));
    talk(&mut replicas, 0, is_cut, |replicas| {
        let members = replicas[0].members();
        assert!(replicas[0].identity.trust().quorum.among(members) >= Quorum::ALL.among(members))
    });
    assert!(replicas[0].is_verified() && replicas[0].diverged().eq([MemberId(WITNESS)]));
}
