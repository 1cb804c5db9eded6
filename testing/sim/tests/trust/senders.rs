//! A valid certificate is not enough: the sender must be a member.

use bytes::Bytes;
use quorumline_replica::consensus::{Checkpoint, Member, Mode, describe};

use crate::cluster::{Cluster, member};

/// Members 1 to 3, after member 4 was removed and stopped.
fn after_removal() -> Cluster {
    let mut cluster = Cluster::new(4, Mode::Symmetric);
    cluster.remove(1, 4);
    cluster.nodes.remove(&4);
    cluster.run(3000);
    cluster.leaked.clear();
    cluster
}

/// Whether replica 1 applies a slot that only `sender` has told it of.
fn takes_a_forged_slot_from(sender: u32) -> bool {
    let forged = after_removal().record(2, "forged");
    let mut cluster = after_removal();
    cluster.inject(sender, 1, &forged);
    cluster.run(1000);
    cluster.has_applied(1, "forged")
}

/// Whether replica 1 sends a value to `sender`, which asks for it as a member that lags would.
fn gives_a_value_to(sender: u32) -> bool {
    let with_secret = || {
        let mut cluster = after_removal();
        cluster.node(3).is_up = false;
        cluster.append(1, "secret");
        cluster
    };
    let mut twin = with_secret();
    (twin.node(2).is_up, twin.node(3).is_up) = (false, true);
    twin.node(1).received.clear();
    twin.run(1000);
    let mut requests = twin.node(1).received.clone();
    requests.retain(|message| describe(message).starts_with("wants"));

    let mut cluster = with_secret();
    cluster.nodes.remove(&3);
    if sender != 3 {
        // Without a majority it stalls, and that is when it is most willing to listen.
        cluster.node(2).is_up = false;
        cluster.run(5000);
    }
    cluster.leaked.clear();
    cluster.inject(sender, 1, &requests);
    cluster.run(1000);
    cluster.leaked.iter().any(|message: &Bytes| message.windows(6).any(|bytes| bytes == b"secret"))
}

#[test]
fn a_removed_member_cannot_forge_a_slot() {
    assert!(takes_a_forged_slot_from(3), "the forgery must be one that works for a member");
    assert!(!takes_a_forged_slot_from(4));
}

#[test]
fn a_sender_that_was_never_a_member_cannot_forge_a_slot() {
    assert!(!takes_a_forged_slot_from(9));
}

#[test]
fn only_a_member_can_fetch_values() {
    assert_eq!([3, 4, 9].map(gives_a_value_to), [true, false, false]);
}

#[test]
fn a_removed_member_that_was_away_learns_that_it_is_removed_and_nothing_else() {
    let mut cluster = Cluster::new(4, Mode::Hedged);
    cluster.node(4).is_up = false;
    cluster.remove(1, 4);
    cluster.node(4).received.clear();
    cluster.node(4).is_up = true;
    cluster.append(1, "secret");
    cluster.run(3000);
    assert!(cluster.status(4).removed && !cluster.has_applied(4, "secret"));
    let notices = ["you are removed", "you are removed, as these signed lists show"];
    assert!(cluster.node(4).received.iter().all(|message| notices.contains(&&*describe(message))));
}

#[test]
fn a_replica_that_hears_a_majority_does_not_believe_that_it_is_removed() {
    let mut twin = Cluster::new(4, Mode::Hedged);
    twin.remove(1, 4);
    let mut notices = twin.record(1, "later");
    notices.retain(|message| describe(message) == "you are removed");
    assert!(!notices.is_empty());

    let mut cluster = Cluster::new(4, Mode::Hedged);
    cluster.inject(1, 4, &notices);
    assert!(!cluster.status(4).removed);
    cluster.append(4, "still a member");
}

#[test]
fn senders_that_are_not_members_get_no_row_among_the_peers() {
    let messages = after_removal().record(2, "any");
    let mut cluster = after_removal();
    (5..200).for_each(|sender| _ = cluster.inject(sender, 1, &messages[..20]));
    cluster.run(200);
    assert_eq!(cluster.leaked.len(), 0, "a peer with a row is sent our status");
}

#[test]
fn a_replica_whose_known_peers_are_all_gone_learns_from_members_that_it_never_heard_of() {
    let mut cluster = Cluster::new(3, Mode::Hedged);
    cluster.node(3).is_up = false;
    // The newcomers copy a checkpoint that replica 3 has too, and so can hand it every later slot.
    let checkpoint = cluster.node(1).checkpoint.clone();
    for id in [4, 5] {
        cluster.change(1, |list| list.push(Member { disk: None, ..member(id) }));
        cluster.start(id, checkpoint.clone(), Vec::new());
        cluster.run(3000);
    }
    cluster.append(4, "second");
    cluster.nodes.retain(|id, _| *id > 2);
    (cluster.node(3).is_up, cluster.node(5).is_up) = (true, false);
    cluster.run(10_000);
    assert!(!cluster.has_applied(3, "second"), "the three that are silent may have removed member 4");
    cluster.node(5).is_up = true;
    cluster.run(5000);
    assert!(cluster.has_applied(3, "second"));
    cluster.append(3, "third");
}

/// Whether replica 1 trusts a peer after its two peers have been replaced this often in all. Each replacement signs two lists.
fn returns_after_replacements(count: u32) -> bool {
    let mut cluster = Cluster::new(3, Mode::Hedged);
    cluster.node(1).is_up = false;
    for id in 4..4 + count {
        let checkpoint = cluster.node(id - 1).checkpoint.clone();
        cluster.change(id - 1, |list| list.push(Member { disk: None, ..member(id) }));
        cluster.start(id, checkpoint, Vec::new());
        cluster.run(6000);
        cluster.sync_stores();
        cluster.remove(id, id - 2);
        cluster.nodes.remove(&(id - 2));
    }
    cluster.node(1).is_up = true;
    cluster.run(10_000);
    cluster.node(1).replica.agreement().is_in_touch()
}

#[test]
fn a_voter_returns_by_itself_after_at_most_16_changes_of_members() {
    assert!(returns_after_replacements(8));
    assert!(!returns_after_replacements(10));
}

/// Two of the four that replica 1 knows are no majority, and one peer's word for a shorter list is not enough.
#[test]
fn a_replica_that_missed_a_shrinking_commits_with_one_peer_that_has_kept_a_signed_list() {
    let mut cluster = Cluster::new(4, Mode::Hedged);
    cluster.node(1).is_up = false;
    let checkpoint = cluster.node(2).checkpoint.clone();
    cluster.remove(2, 4);
    cluster.nodes.retain(|id, _| *id <= 2);
    let records = cluster.node(2).records.clone();
    cluster.start(2, checkpoint, records);
    cluster.node(1).is_up = true;
    cluster.run(6000);
    cluster.append(1, "second");
}

/// Runs until replica 2 has applied the members of this `version`. At that very moment all die but those that `stay`.
/// Replica 1, which has been away, must then commit with them.
fn commits_just_after(mut cluster: Cluster, version: u64, stay: &[u32]) {
    for _ in 0..10_000 {
        if cluster.node(2).checkpoint.members().version < version {
            cluster.run(2);
        }
    }
    assert_eq!(cluster.node(2).replica.members().version, version);
    cluster.nodes.retain(|id, _| stay.contains(id));
    cluster.node(1).is_up = true;
    cluster.run(6000);
    cluster.append(1, "second");
    let stored = &cluster.node(1).checkpoint;
    assert_eq!(Checkpoint::decode(&stored.encode()).as_ref(), Ok(stored));
}

fn four_without_the_first() -> Cluster {
    let mut cluster = Cluster::new(4, Mode::Hedged);
    cluster.node(1).is_up = false;
    cluster.run(4000);
    cluster
}

#[test]
fn a_bare_majority_of_those_that_stay_commits_from_the_moment_that_one_has_applied_a_removal() {
    let mut cluster = four_without_the_first();
    let (now, list) = (cluster.now, (1..=3).map(member).collect());
    cluster.node(2).replica.change_members(now, 0, list, Default::default()).unwrap();
    commits_just_after(cluster, 1, &[1, 2]);
}

#[test]
fn a_bare_majority_with_a_newcomer_commits_from_the_moment_that_one_has_applied_its_vote() {
    let mut cluster = four_without_the_first();
    let checkpoint = cluster.node(2).checkpoint.clone();
    cluster.change(2, |list| list.push(Member { disk: None, ..member(5) }));
    cluster.start(5, checkpoint, Vec::new());
    commits_just_after(cluster, 2, &[1, 2, 5]);
}
