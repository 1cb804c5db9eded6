//! Each test doctors a perfect history in one way, and names exactly the promises that must then fail.

mod appends;
mod porcupine;
mod progress;
mod reads;
mod stalls;

use super::Promise::*;
use super::log::expiries;
use super::*;
use crate::history::example::{self, MS};
use crate::history::*;
use crate::scenario::{Effect, Strike};
use crate::system::key_name;

/// A minute long.
fn perfect() -> History {
    example::history(example::events(3000, 20 * MS, 20))
}

#[track_caller]
fn assert_breaks(expected: &[Promise], doctor: impl FnOnce(&mut History)) {
    let mut history = perfect();
    doctor(&mut history);
    let broken: Vec<Verdict> = check(&history).into_iter().filter(Verdict::is_broken).collect();
    assert_eq!(broken.iter().map(|verdict| verdict.promise).collect::<Vec<_>>(), expected, "{broken:#?}");
}

/// An append from the middle of the run that has no copy.
fn pick(history: &mut History, wanted: impl Fn(&Append) -> bool) -> &mut Append {
    let copied: Vec<u64> =
        history.appends.iter().filter(|append| append.copy).map(|append| append.request).collect();
    history.appends[1000..]
        .iter_mut()
        .find(|append| wanted(append) && !copied.contains(&append.request))
        .unwrap()
}

fn is_written(append: &Append) -> bool {
    matches!(append.outcome, Outcome::Written(_))
}

fn is_plain(append: &Append) -> bool {
    is_written(append) && append.entries.len() == 1 && append.condition.is_none()
}

/// Takes a majority away for the whole run, so that progress is not owed.
fn excuse_progress(history: &mut History) {
    let strike = Strike { effect: Effect::Kill, sites: vec![0, 1, 2, 3], links: Vec::new() };
    history.faults.push(Fault { from: 0, to: 100 * SECOND, strike });
}

/// Puts entries without keys at the end of every replica's log, and returns the first position.
fn extend_logs(history: &mut History, digests: &[u64]) -> Position {
    let first = history.read_backs[0].position + 1;
    for read_back in &mut history.read_backs {
        (first..).zip(digests).for_each(|(position, &digest)| read_back.log.push(position, Digest(digest)));
        read_back.position += digests.len() as u64;
    }
    first
}

/// A last request, with entries without keys.
fn send(history: &mut History, digests: &[u64], outcome: Outcome) {
    let call = Call { site: 0, due: 61 * SECOND, sent: 61 * SECOND, done: 62 * SECOND };
    let entries =
        digests.iter().map(|&digest| Entry { key: None, digest: Digest(digest), bytes: 1 }).collect();
    let request = 1_000_000 + history.appends.len() as u64;
    history.appends.push(Append {
        call,
        request,
        copy: false,
        hog: false,
        session: None,
        entries,
        condition: None,
        lease: None,
        outcome,
    });
}

fn unknown() -> Outcome {
    Outcome::Unknown("gave up".into())
}

fn trim(history: &mut History, first: Position) {
    for read_back in &mut history.read_backs {
        read_back.log = read_back.log.iter().filter(|(position, _)| *position >= first).collect();
    }
}

/// Ends the log with one lease's entries: `A` acquires it, `x` is its expiry, and a digit writes under that
/// acquisition's token.
fn play_lease(history: &mut History, steps: &str) {
    history.run.scenario.load.leases = 1;
    let expiry = *expiries(history).keys().next().unwrap();
    let mut tokens = Vec::new();
    for (step, digest) in steps.chars().zip(7..) {
        let position = extend_logs(history, &[if step == 'x' { expiry.0 } else { digest }]);
        let lease_use = match step.to_digit(10) {
            Some(holder) => LeaseUse::Holding { lease: 0, token: tokens[holder as usize - 1] },
            None if step == 'x' => continue,
            None => {
                tokens.push(position);
                LeaseUse::Acquire { lease: 0 }
            }
        };
        send(history, &[digest], Outcome::Written(position));
        history.appends.last_mut().unwrap().lease = Some(lease_use);
    }
}

#[test]
fn a_perfect_history_exercises_and_keeps_every_promise() {
    let mut history = perfect();
    play_lease(&mut history, "A1");
    for verdict in check(&history) {
        assert_eq!(verdict.word(), "kept", "{verdict:?}");
    }
}

#[test]
fn lost_answers_and_equal_values_break_nothing() {
    assert_breaks(&[], |history| {
        excuse_progress(history);
        history.appends.iter_mut().step_by(3).for_each(|append| append.outcome = unknown());
        let first = extend_logs(history, &[7, 7]);
        send(history, &[7], Outcome::Written(first + 1));
        send(history, &[7], unknown());
        send(history, &[7], unknown());
    });
}
