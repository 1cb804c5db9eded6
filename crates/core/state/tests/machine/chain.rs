//! The hash chain over the results.

use super::*;

fn parting(checksum: u64) -> Option<Parting> {
    Some(Parting { checksum, ..Parting::default() })
}

fn hash_after(limits: Limits, operations: impl IntoIterator<Item = Operation>) -> u64 {
    let mut log = Log::with(limits);
    operations.into_iter().for_each(|operation| drop(log.ask("root", operation)));
    log.machine.results_hash()
}

/// Replicas of two releases compare these numbers, and sessions keep them. If this test fails, mend the code.
#[test]
fn the_hash_and_the_names_never_change() {
    let numbers_at = |command_version: u8| {
        let mut log = Log::default();
        let three = batch([put("a", "1"), Write::put(None, bytes("2")), Write::delete(bytes("a"))]);
        for (sequence, operation) in
            (1..).zip([Operation::Append(three), put_if("a", 1), append(put("a", "3"))])
        {
            log.machine.begin_slot(parting(7).filter(|_| sequence == 3));
            let (_, command) = Request { operation, ..Request::append(id(0, 0, sequence), vec![]) }.encode();
            log.machine.apply(&[&[command_version], &command[1..]].concat().into(), &mut log.ledger).unwrap();
        }
        [log.machine.results_hash(), log.machine.epoch_at(4).unwrap().name]
    };
    assert_eq!(numbers_at(5), [317833444657341416, 11878622229228268211]);
    assert_eq!(numbers_at(6), [18042330721903189972, 17219502548622967959]);
}

#[test]
fn every_difference_in_an_entry_or_an_outcome_changes_the_hash() {
    let logs = [
        vec![append(put("a", ""))],
        vec![append(put("a", "b"))],
        vec![append(put("ab", ""))],
        vec![append(Write::delete(bytes("a")))],
        vec![append(Write::put(None, bytes("a")))],
        vec![append(put("a", "")), append(put("b", ""))],
        vec![append(put("b", "")), append(put("a", ""))],
        vec![Operation::Append(batch([put("a", ""), put("b", "")]))],
        vec![append(put("a", "")), put_if("a", 9)],
        vec![append(put("a", "")), put_if("b", 9)],
    ];
    let hashes = std::collections::BTreeSet::from(logs.clone().map(|log| hash_after(Limits::default(), log)));
    assert_eq!(hashes.len(), logs.len());
}

#[test]
fn two_machines_that_make_different_results_of_one_command_have_different_hashes() {
    let [ours, theirs] = [1, 0].map(|services_max| {
        hash_after(Limits { services_max, ..Limits::default() }, [append(put(".rights/a", "read"))])
    });
    assert_ne!(ours, theirs);
}

/// Each replica stopped release 0.1.0 after another slot, and replays the rest of those slots from its WAL.
#[test]
fn replicas_that_upgrade_at_different_slots_come_to_one_chain() {
    let apply = |log: &mut Log, slot: u64| {
        let mut command = Request::append(id(0, 0, slot), vec![put("k", "v")]).encode().1.to_vec();
        // The first byte is the command's version, and release 0.1.0 wrote 4.
        command[0] = if slot <= 5 { 4 } else { command[0] };
        log.machine.begin_slot(parting(slot << 40 | slot));
        log.machine.apply(&command.into(), &mut log.ledger).unwrap().unwrap();
    };
    let upgraded_after = |last| {
        let mut log = Log::default();
        (1..=last).for_each(|slot| apply(&mut log, slot));
        // That release kept no hash, and named each epoch by the checksum alone.
        let old_epochs = (0..=last).map(|slot| Epoch { first: slot, name: slot << 40 | slot });
        assert_eq!((log.machine.results_hash(), log.machine.epochs(0, last)), (0, old_epochs.collect()));
        log.machine = Machine::load(log.machine.rows()).unwrap();
        (last + 1..=9).for_each(|slot| apply(&mut log, slot));
        let machine = Machine::load(log.machine.rows()).unwrap();
        (machine.results_hash(), machine.epochs(0, 9))
    };
    assert_ne!(upgraded_after(0).0, 0);
    assert!((1..=5).all(|last| upgraded_after(last) == upgraded_after(0)));
}

#[test]
fn two_moves_of_one_cluster_differ_from_the_first_position_that_they_skip() {
    let mut log = Log::default();
    log.ask("root", append(put("a", "1")));
    let [one, other] = [1, 2].map(|id| {
        let mut machine = log.machine.clone();
        let parting = Parting { history: Some(History { id, began_at_micros: 100 }), ..Parting::default() };
        machine.end_slot(Some(parting), &mut log.ledger.clone()).unwrap();
        machine
    });
    let verdicts = [1, 2, 99].map(|at| one.compare(at, other.epoch_at(at).map(|epoch| epoch.name)));
    assert_eq!((one.position(), verdicts), (99, [Verdict::Same, Verdict::Different, Verdict::Different]));
}
