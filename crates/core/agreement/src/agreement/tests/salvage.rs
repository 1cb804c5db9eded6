//! What a survivor of a crash adds to its last backup.

use super::*;

#[test]
fn a_survivor_holds_its_batches_whether_or_not_it_has_voted_for_them_or_restarted() {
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
        let expected = [("unvoted", true), ("behind a gap", false), ("voted", true)];
        let commands = Vec::from_iter(
            remains.salvage(&after(0), 0).commands.into_iter().map(|it| (it.command, it.is_whole)),
        );
        assert_eq!(commands, expected.map(|(text, is_whole)| (text.into(), is_whole)));
        assert_eq!(survivor.applied().slot, 0);
    }
}
