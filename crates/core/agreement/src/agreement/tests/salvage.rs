//! What a survivor of a crash adds to its last backup.

use super::*;

#[test]
fn voted_slots_come_first_and_then_the_rest_of_each_lane() {
    let (mut agreement, other) = (voter(3, &[]), incarnation(2, 1));
    for (lane, index, text) in [(LANE, 0, "unvoted"), (LANE, 2, "behind a gap"), (other, 0, "voted")] {
        agreement.keep(&Batch::new(header(lane, index), &[text.as_bytes()]), None);
    }
    agreement.hear_register(2, Register::opened(Some(value(other, 1))));
    agreement.deliver();
    let synced = [vec![genesis_record(DiskId(0))], agreement.sync()].concat();
    let mut restarted = start(after(0), 0, synced.clone());
    restarted.advance(NOW);
    for survivor in [&agreement, &restarted] {
        let mut remains = crate::Remains::default();
        synced.iter().chain(&survivor.records_in_memory()).for_each(|record| remains.add(record).unwrap());
        let expected = [("voted", true), ("unvoted", true), ("behind a gap", false)];
        let commands =
            Vec::from_iter(remains.commands(&after(0)).into_iter().map(|it| (it.command, it.is_whole)));
        assert_eq!(commands, expected.map(|(text, is_whole)| (text.into(), is_whole)));
        assert_eq!(survivor.applied().slot, 0);
    }
}
