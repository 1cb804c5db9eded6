//! Replica 1 has missed the removal of member 4, whose key is in hostile hands.
//!
//! The attacker runs a twin of the cluster in which it stayed, and connects member 4 of that twin to replica 1. The twin
//! has the very same processes, with their memory, but of the keys it has only that of member 4.

use quorumline_replica::consensus::{Checkpoint, Member, MemberId, Members, Mode, describe};

use crate::cluster::{Cluster, member};

struct Attack {
    cluster: Cluster,
    twin: Cluster,
    keys: &'static [u32],
}

impl Attack {
    /// `remove` takes member 4 out of the true cluster, while replica 1 is paused.
    fn new(ids: &[u32], remove: impl FnOnce(&mut Cluster)) -> Self {
        Self::with_keys(ids, &[4], remove)
    }

    /// The same with these members and their keys. Member 4 must be among them.
    fn with_keys(ids: &[u32], keys: &'static [u32], remove: impl FnOnce(&mut Cluster)) -> Self {
        let [mut cluster, mut twin] = [&[], keys].map(|stolen_keys| {
            let mut cluster = Cluster::with_keys(ids, Mode::Symmetric, stolen_keys);
            cluster.node(1).is_up = false;
            cluster.run(3000);
            cluster
        });
        remove(&mut cluster);
        cluster.nodes.retain(|id, _| !keys.contains(id));
        twin.append(4, "forged");
        twin.run((cluster.now - twin.now).as_millis() as u64);
        keys.iter().for_each(|id| twin.node(*id).missed_by.clear());
        Self { cluster, twin, keys }
    }

    fn on_five() -> Self {
        Self::new(&[1, 2, 3, 4, 5], |cluster| cluster.remove(2, 4))
    }

    fn restart(&mut self) {
        let node = self.cluster.nodes.remove(&1).unwrap();
        self.cluster.start(1, node.checkpoint, node.records);
    }

    /// Replica 1 is linked to the attacker, and to these true members.
    fn run(&mut self, milliseconds: u64, linked: &[u32]) {
        self.cluster.node(1).is_up = true;
        self.cluster.cuts =
            (2..10).filter(|id| !linked.contains(id)).flat_map(|id| [(1, id), (id, 1)]).collect();
        for _ in 0..milliseconds / 2 {
            self.cluster.run(2);
            self.twin.run(2);
            for &thief in self.keys {
                let to_attacker = self.cluster.node(1).missed_by.remove(&thief).unwrap_or_default();
                self.twin.inject(1, thief, &to_attacker);
                let from_attacker = self.twin.node(thief).missed_by.remove(&1).unwrap_or_default();
                self.cluster.inject(thief, 1, &from_attacker);
            }
        }
    }

    fn is_deceived(&self) -> bool {
        self.cluster.has_applied(1, "forged")
    }

    fn has_caught_up(&mut self) -> bool {
        self.cluster.node(1).replica.members().get(MemberId(4)).is_none()
    }
}

#[test]
fn a_removed_member_that_is_the_first_to_reach_a_returning_replica_forges_nothing() {
    for (restarts, linked) in [(false, &[2, 3, 5][..]), (true, &[2, 3, 5]), (false, &[2]), (true, &[2])] {
        let mut attack = Attack::on_five();
        if restarts {
            attack.restart();
        }
        attack.run(1500, &[]);
        attack.run(6000, linked);
        assert!(!attack.is_deceived(), "restarts: {restarts}, linked to {linked:?}");
        assert!(attack.has_caught_up(), "restarts: {restarts}, linked to {linked:?}");
    }
}

#[test]
fn a_replica_that_is_still_catching_up_takes_nothing_from_a_member_that_a_peer_calls_removed() {
    let mut attack = Attack::on_five();
    attack.cluster.starved = Some(1);
    attack.run(10_000, &[2]);
    assert!(!attack.is_deceived() && !attack.has_caught_up());
    attack.cluster.starved = None;
    attack.run(3000, &[2]);
    assert!(attack.has_caught_up());
}

#[test]
fn an_emptied_replica_copies_no_removed_member() {
    let mut attack = Attack::on_five();
    let contacts =
        Members { version: 0, list: (1..=5).map(|id| Member { disk: None, ..member(id) }).collect() };
    attack.cluster.start(1, Checkpoint::unknown(contacts), Vec::new());
    attack.run(1500, &[]);
    assert!(!attack.cluster.node(1).replica.agreement().is_in_touch());
    attack.run(3000, &[2]);
    let replica = &attack.cluster.node(1).replica;
    let sources = replica.behind().unwrap();
    assert!(
        replica.agreement().is_in_touch() && sources[0] == MemberId(2) && !sources.contains(&MemberId(4))
    );
    assert!(
        replica.should_abandon_catch_up(&[2, 4].map(MemberId)) && !replica.should_abandon_catch_up(&sources)
    );
}

#[test]
fn what_waited_in_the_socket_of_a_paused_replica_does_not_speak_for_a_removed_member() {
    let mut stale = Vec::new();
    let mut attack = Attack::new(&[1, 2, 3, 4, 5], |cluster| {
        for id in [2, 3, 5] {
            stale.push((id, cluster.node(id).missed_by.remove(&1).unwrap()));
        }
        cluster.remove(2, 4);
    });
    stale.iter().for_each(|(id, messages)| _ = attack.cluster.inject(*id, 1, messages));
    attack.run(1500, &[]);
    attack.run(3000, &[2, 3, 5]);
    assert!(!attack.is_deceived() && attack.has_caught_up());
}

/// Replica 1 and member 4 are a majority of the three that it knows.
fn after_several_changes() -> Attack {
    Attack::new(&[1, 2, 4], |cluster| {
        let checkpoint = cluster.node(2).checkpoint.clone();
        cluster.change(2, |list| list.push(Member { disk: None, ..member(5) }));
        cluster.start(5, checkpoint, Vec::new());
        cluster.run(6000);
        cluster.sync_stores();
        cluster.remove(2, 4);
    })
}

/// The limit of the fault model. Replica 1 hears just what it would if nothing had changed and replica 2 had died.
#[test]
fn a_removed_member_that_is_a_majority_with_a_replica_that_hears_nobody_else_is_believed() {
    let mut attack = after_several_changes();
    attack.run(6000, &[]);
    assert!(attack.is_deceived());
}

#[test]
fn a_removed_member_alone_is_no_majority_for_a_replica_that_missed_several_changes() {
    let mut attack = after_several_changes();
    attack.run(1500, &[]);
    attack.run(6000, &[2, 5]);
    assert!(!attack.is_deceived() && attack.has_caught_up());
}

/// But for the signatures, replica 1 hears just what it would at the end of a chain, where it must commit.
#[test]
fn a_removed_member_cannot_forge_a_slot_for_a_replica_that_hears_nobody_else() {
    let mut attack = Attack::on_five();
    attack.run(6000, &[]);
    assert!(!attack.cluster.has_applied(2, "forged"));
    assert!(!attack.is_deceived(), "it has applied the forged slot");
}

/// Replica 1 hears only the attacker, and gets those `kinds` of the messages by which replica 5
/// would have appended. It applies nothing, so its log does not differ. The attacker is then gone for good.
fn after_planting(ids: &[u32], kinds: &[&str]) -> Cluster {
    let [Attack { cluster, .. }, mut shadow] =
        [(); 2].map(|()| Attack::new(ids, |cluster| cluster.remove(2, 4)));
    let mut forged = shadow.cluster.record(5, "forged");
    forged.retain(|message| kinds.iter().any(|kind| describe(message).starts_with(kind)));
    let mut twin = Cluster::with_keys(ids, Mode::Symmetric, &[4]);
    twin.node(1).is_up = false;
    twin.run((cluster.now - twin.now).as_millis() as u64);
    twin.node(4).missed_by.clear();
    let mut attack = Attack { cluster, twin, keys: &[4] };
    attack.run(3000, &[]);
    assert_eq!(attack.cluster.inject(4, 1, &forged), []);
    attack.cluster.run(100);
    assert!(!attack.is_deceived());
    attack.cluster
}

#[test]
fn a_replica_that_missed_a_removal_carries_no_forged_batch_to_the_others() {
    let mut cluster = after_planting(&[1, 2, 3, 4, 5], &["batch"]);
    cluster.node(5).is_up = false;
    cluster.cuts.clear();
    cluster.run(5000);
    cluster.append(2, "later");
    assert!(!cluster.has_applied(2, "forged"), "all have applied a forged command");
}

/// Replicas 2 and 3 have both applied the removal.
#[test]
fn a_replica_that_missed_a_removal_carries_no_forged_votes_to_the_others() {
    let mut cluster = after_planting(&[1, 2, 3, 4, 5, 6], &["batch", "register"]);
    let sides = [1, 2].into_iter().flat_map(|one| [3, 5, 6].map(|other| [(one, other), (other, one)]));
    cluster.cuts = sides.flatten().collect();
    cluster.append(3, "true");
    cluster.run(5000);
    let [minority, majority] = [2, 3].map(|id| cluster.node(id).log.clone());
    assert!(majority.starts_with(&minority), "forged votes have forked the log: {minority:?}, {majority:?}");
}

#[test]
fn a_removed_member_gains_nothing_by_saying_that_the_others_were_removed() {
    let mut attack = Attack::on_five();
    for leaver in [3, 5] {
        attack.twin.sync_stores();
        attack.twin.remove(4, leaver);
    }
    attack.cluster.run((attack.twin.now - attack.cluster.now).as_millis() as u64);
    attack.run(10_000, &[]);
    assert!(!attack.is_deceived());
    attack.run(3000, &[2]);
    assert!(!attack.is_deceived() && attack.has_caught_up());
}

#[test]
fn a_replica_that_missed_a_removal_sends_that_member_no_value() {
    let mut attack = Attack::on_five();
    attack.cluster.submit(1, "secret");
    attack.run(6000, &[]);
    let received = &attack.twin.node(4).received;
    assert!(!received.iter().any(|message| message.windows(6).any(|bytes| bytes == b"secret")));
    assert!(
        !attack.cluster.status(1).may_serve(MemberId(4))
            && !attack.cluster.status(1).confirmed.contains(&MemberId(4))
    );
}

/// Outcomes and marks do not pass through agreement, and may be the first that a replica reads after a pause.
#[test]
fn a_replica_believes_no_outcome_by_the_time_from_before_its_pause() {
    let mut attack = Attack::on_five();
    let (now, replica) = (attack.cluster.now, &mut attack.cluster.node(1).replica);
    assert!(replica.agreement().listens_to(MemberId(4)));
    assert!(!replica.believes(now, MemberId(4)));
}

/// Of seven members, those with these `keys` are removed. The attacker's twin removes all the others but replica 1 instead.
fn with_an_invented_list(keys: &'static [u32]) -> Attack {
    let remove_all = |cluster: &mut Cluster, by, leavers: &[u32]| {
        for &leaver in leavers {
            cluster.sync_stores();
            cluster.remove(by, leaver);
        }
    };
    let mut attack = Attack::with_keys(&[1, 2, 3, 4, 5, 6, 7], keys, |cluster| remove_all(cluster, 2, keys));
    remove_all(&mut attack.twin, 4, &Vec::from_iter((2..=7).filter(|id| !keys.contains(id))));
    attack.cluster.run((attack.twin.now - attack.cluster.now).as_millis() as u64);
    attack
}

#[test]
fn two_members_that_were_removed_during_one_absence_cannot_invent_a_list_of_members() {
    let mut attack = with_an_invented_list(&[4, 5]);
    attack.run(10_000, &[]);
    assert!(!attack.is_deceived());
    attack.run(6000, &[2]);
    assert!(!attack.is_deceived() && attack.has_caught_up());
}

#[test]
fn two_removed_members_cannot_invent_a_list_for_an_emptied_replica() {
    let mut attack = with_an_invented_list(&[4, 5]);
    let list = (1..=7).map(|id| Member { disk: None, ..member(id) }).collect();
    attack.cluster.start(1, Checkpoint::unknown(Members { version: 0, list }), Vec::new());
    attack.run(10_000, &[]);
    assert!(!attack.cluster.node(1).replica.agreement().is_in_touch());
}

/// The limit of the fault model. Replica 1 hears just what it would if nobody had been removed, and three had died.
#[test]
fn stolen_keys_that_make_a_majority_of_the_list_of_a_replica_that_was_away_are_believed() {
    let mut attack = with_an_invented_list(&[4, 5, 6]);
    attack.run(6000, &[]);
    assert!(attack.is_deceived());
}

/// Whether replica 1 would push new values to member 4, which falls silent before `happen`.
fn pushes_to_a_silent_member(happen: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::new(7, Mode::Symmetric);
    cluster.node(4).is_up = false;
    happen(&mut cluster);
    cluster.run(4000);
    cluster.submit(1, "secret");
    cluster.run(2000);
    let node = cluster.node(1);
    let has_pushed = node.missed_by[&4].iter().any(|message| message.windows(6).any(|it| it == b"secret"));
    assert!(!has_pushed, "it has pushed the value, though nobody hears member 4");
    node.replica.agreement().may_send_batches_to(MemberId(4))
}

/// A thief need not speak: it connects, and waits for what its member's last process would have been sent.
#[test]
fn a_silent_member_is_pushed_values_only_while_a_majority_shows_that_it_is_not_removed() {
    assert!(pushes_to_a_silent_member(|_| {}), "it may be at the end of a link that works one way");
    let beside_one_that_missed_it_too = |cluster: &mut Cluster| {
        let sides = [1, 2].into_iter().flat_map(|one| (3..=7).map(move |other| [(one, other), (other, one)]));
        cluster.cuts = sides.flatten().collect();
        cluster.remove(3, 4);
    };
    assert!(!pushes_to_a_silent_member(beside_one_that_missed_it_too));
    let unable_to_apply_it = |cluster: &mut Cluster| {
        cluster.starved = Some(1);
        cluster.remove(3, 4);
    };
    assert!(!pushes_to_a_silent_member(unable_to_apply_it));
}

/// Among three voters its own word would be half of the others.
#[test]
fn a_replica_that_hears_nobody_pushes_no_value_to_a_silent_member() {
    let mut attack = after_several_changes();
    attack.twin.node(4).is_up = false;
    attack.cluster.submit(1, "secret");
    attack.run(2000, &[]);
    assert!(!attack.cluster.node(1).replica.agreement().may_send_batches_to(MemberId(4)));
}
