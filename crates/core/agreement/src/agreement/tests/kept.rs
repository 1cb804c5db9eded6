//! A vote without its batches needs a majority of the other members that has synced them.

use super::*;
use crate::message::Kept;
use crate::{DiskSpace, Prefix};

fn kept(disk: u64, count: u64) -> Kept {
    Kept {
        disk: DiskId(disk),
        era: voter(3, &[1]).applied().era().id,
        voters: (0..3).map(MemberId).collect(),
        prefixes: vec![Prefix { incarnation: LANE, count }],
    }
}

/// Whether a replica without any batch backs an opening of two, once member 1 has kept those and member 2 has said this.
fn backs(is_last_resort: bool, word: Option<Kept>) -> bool {
    let mut agreement = voter(3, &[1]);
    agreement.handle_disk_space(DiskSpace { wal_bytes: 0, is_last_resort, ..DiskSpace::default() });
    agreement.hear(status(1, 0));
    agreement.hear(Status { disk: DiskId(9), voting: false, ..status(2, 0) });
    agreement.receive(1, &Message::Kept(kept(1, 2)));
    word.map(|word| agreement.receive(2, &Message::Kept(word)));
    agreement.recorder.hear_opening(NOW, agreement.tip.slot(), value(LANE, 2));
    agreement.play(|_| {});
    agreement.recorder.votes() > 0
}

#[test]
fn as_a_last_resort_a_replica_votes_for_what_a_majority_of_the_others_has_synced() {
    assert!(backs(true, Some(kept(9, 2))));
    assert!(!backs(false, Some(kept(9, 2))));
    assert!(!backs(true, None));
    assert!(!backs(true, Some(kept(9, 1))));
    assert!(!backs(true, Some(kept(2, 2))), "that disk is lost");
    let voters = (0..5).map(MemberId).collect();
    assert!(!backs(true, Some(Kept { voters, ..kept(9, 2) })), "two are no majority any more");
    assert!(!backs(true, Some(Kept { era: first_slot().era, ..kept(9, 2) })), "it was said in another era");
}

#[test]
fn a_replica_says_that_it_keeps_only_synced_batches_that_follow_its_store_without_a_gap() {
    let mut agreement = voter(3, &[1]);
    let era = agreement.applied().era().id;
    let said = |agreement: &mut Agreement| {
        agreement.send_kept();
        agreement.outbox(2).iter().find_map(|message| match Message::decode(message) {
            Ok(Message::Kept(kept)) if kept.era == era => Some(kept.prefixes[0].count),
            _ => None,
        })
    };
    [0, 1, 3].into_iter().for_each(|index| agreement.keep(&batch(LANE, index), None));
    agreement.lanes.note_applied(Prefix { incarnation: LANE, count: 3 });
    assert_eq!(said(&mut agreement), None, "nobody is waiting for a vote");
    agreement.hear(Status { voting: false, ..status(2, 0) });
    assert_eq!(said(&mut agreement), Some(0));
    agreement.sync();
    assert_eq!(said(&mut agreement), Some(2));
}

/// Since the words were given, the members may have grown, or a keeper may have replaced its disk and be sound again.
#[test]
fn a_word_counts_only_in_the_era_in_which_it_was_given() {
    let mut agreement = voter(3, &[1]);
    agreement.handle_disk_space(DiskSpace { wal_bytes: 0, is_last_resort: true, ..DiskSpace::default() });
    agreement.hear(status(1, 0));
    agreement.hear(Status { disk: DiskId(9), voting: false, ..status(2, 0) });
    agreement.receive(1, &Message::Kept(kept(1, 2)));
    agreement.receive(2, &Message::Kept(kept(9, 2)));
    let later = Era::new(crate::Members { version: 3, ..members(0..5) }.into(), 7, vec![LANE]);
    agreement.recorder.hear_opening(NOW, later.slot(7), value(LANE, 2));
    agreement.play(|_| {});
    assert_eq!(agreement.recorder.votes(), 0);
}
