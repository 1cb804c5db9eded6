//! What a survivor of a crash adds to its last backup.

use super::*;

#[test]
fn voted_slots_come_first_and_then_each_lane_up_to_its_first_gap() {
    let (mut agreement, other) = (voter(3, &[]), incarnation(2, 1));
    for (lane, index, text) in [(LANE, 0, "unvoted"), (LANE, 2, "behind a gap"), (other, 0, "voted")] {
        agreement.keep(&Batch::new(header(lane, index), &[text.as_bytes()]), None);
    }
    agreement.hear_register(2, Register::opened(Some(value(other, 1))));
    agreement.deliver();
    assert!(agreement.salvage(&after(0)).concat().is_empty(), "a majority can still decide these");
    let (records, mut remains) = (agreement.sync(), crate::Remains::default());
    records.iter().chain(&agreement.records_in_memory()).for_each(|record| remains.add(record).unwrap());
    let expected = [("voted", true), ("unvoted", true), ("behind a gap", false)];
    assert_eq!(remains.commands(&after(0)), expected.map(|(text, is_whole)| (text.into(), is_whole)));

    let mut restarted = start(after(0), 0, [vec![genesis_record(DiskId(0))], records].concat());
    restarted.advance(NOW);
    let [decided, guessed] = restarted.salvage(&after(0));
    assert!(decided.is_empty());
    assert_eq!(guessed, [["voted"], ["unvoted"]]);
    assert_eq!(restarted.applied().slot, 0);
}
