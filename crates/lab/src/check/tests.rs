//! Each test doctors a perfect history in one way, and names exactly the promises that must then fail.

use super::Promise::*;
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

fn pick_read(history: &mut History, stale: bool, of_key: bool) -> &mut Read {
    let is_of_key = |read: &Read| matches!(read.answer, Some(Answer { seen: Seen::Key { .. }, .. }));
    history.reads[500..]
        .iter_mut()
        .find(|read| read.session.is_some() == stale && is_of_key(read) == of_key)
        .unwrap()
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

#[test]
fn a_lost_or_altered_entry_is_caught() {
    assert_breaks(&[NothingLost], |history| {
        let next = extend_logs(history, &[]);
        send(history, &[7], Outcome::Written(next));
    });
    assert_breaks(&[NothingLost, OneOrder], |history| {
        let next = extend_logs(history, &[7]);
        send(history, &[8], Outcome::Written(next));
    });
    assert_breaks(&[NothingLost], |history| {
        let log = &mut history.read_backs[3].log;
        *log = log.iter().filter(|(position, _)| *position != 500).collect();
    });
    assert_breaks(&[NothingLost], |history| history.read_backs[3].keys.truncate(19));
}

#[test]
fn only_retention_excuses_a_missing_start() {
    for (retained_bytes, broken) in
        [(None, &[NothingLost][..]), (Some(1 << 30), &[NothingLost]), (Some(1 << 20), &[])]
    {
        assert_breaks(broken, |history| {
            history.run.retained_bytes = retained_bytes;
            trim(history, 2000);
        });
    }
    assert_breaks(&[NothingLost], |history| {
        history.run.retained_bytes = Some(1 << 20);
        let log = &mut history.read_backs[3].log;
        *log = log.iter().skip(log.iter().count() - 700).collect();
    });
}

#[test]
fn a_log_one_byte_short_of_its_retention_is_caught() {
    // Three entries with no key and a value of one byte.
    for (retained_bytes, broken) in [(57, &[][..]), (58, &[NothingLost])] {
        assert_breaks(broken, |history| {
            let first = extend_logs(history, &[7, 8, 9]);
            send(history, &[7, 8, 9], Outcome::Written(first));
            history.run.retained_bytes = Some(retained_bytes);
            trim(history, first);
        });
    }
}

#[test]
fn an_entry_that_nobody_sent_or_that_was_refused_is_caught() {
    assert_breaks(&[NothingInvented], |history| _ = extend_logs(history, &[7]));
    assert_breaks(&[NothingInvented], |history| {
        pick(history, is_plain).outcome = Outcome::Refused("busy".into())
    });
}

#[test]
fn two_entries_at_one_position_are_caught() {
    assert_breaks(&[OneOrder], |history| history.feeds[2].deliveries[9].entries.runs[0].1[0] = Digest(7));
    assert_breaks(&[OneOrder], |history| {
        let next = extend_logs(history, &[7]);
        send(history, &[7], Outcome::Written(next));
        send(history, &[7], Outcome::Written(next));
    });
}

#[test]
fn an_append_placed_before_an_earlier_one_is_caught() {
    assert_breaks(&[RealTimeOrder], |history| {
        let call = &mut pick(history, is_plain).call;
        (call.sent, call.done) = (call.sent + SECOND, call.done + SECOND);
    });
}

#[test]
fn disorder_is_excused_only_within_the_clocks_tolerance() {
    for (clock_tolerance, broken) in [(100 * MS, &[RealTimeOrder][..]), (SECOND, &[])] {
        assert_breaks(broken, |history| {
            history.run.field = Some(Field { start_unix_s: 0, site: None, clock_tolerance });
            let call = &mut pick(history, is_plain).call;
            (call.sent, call.done) = (call.sent + SECOND, call.done + SECOND);
        });
    }
}

#[test]
fn a_request_appended_twice_or_answered_two_ways_is_caught_unless_it_is_etcds() {
    for (system, broken) in [(System::Quorumline, &[AtMostOnce][..]), (System::Etcd, &[])] {
        assert_breaks(broken, |history| {
            history.run.system = system;
            let first = extend_logs(history, &[7, 7]);
            send(history, &[7], Outcome::Written(first));
        });
        assert_breaks(broken, |history| {
            history.run.system = system;
            let original = pick(history, |append| is_written(append) && append.condition.is_some()).clone();
            let Outcome::Written(position) = original.outcome else { unreachable!() };
            history.appends.push(Append { copy: true, outcome: Outcome::Mismatch(position), ..original });
        });
    }
}

#[test]
fn a_batch_that_is_cut_short_or_split_is_caught() {
    for (written, broken) in
        [(&[7, 8, 9][..], &[][..]), (&[7, 8], &[WholeBatches]), (&[7, 9, 8], &[WholeBatches])]
    {
        assert_breaks(broken, |history| {
            excuse_progress(history);
            extend_logs(history, written);
            send(history, &[7, 8, 9], unknown());
        });
    }
}

#[test]
fn a_condition_that_wrongly_held_or_failed_is_caught() {
    let is_mismatch = |append: &Append| matches!(append.outcome, Outcome::Mismatch(_));
    assert_breaks(&[Conditions], |history| {
        let append = pick(history, |append| is_written(append) && append.condition.is_some());
        append.condition.as_mut().unwrap().position = 0;
    });
    assert_breaks(&[Conditions], |history| {
        let append = pick(history, is_mismatch);
        let Outcome::Mismatch(current) = append.outcome else { unreachable!() };
        append.condition.as_mut().unwrap().position = current;
    });
    assert_breaks(&[Conditions], |history| {
        let call = &mut pick(history, is_mismatch).call;
        (call.sent, call.done) = (call.sent + 10 * SECOND, call.done + 10 * SECOND);
    });
}

/// Ends the log with one lease's entries: `A` acquires it, `x` is its expiry, and a digit writes under that
/// acquisition's token.
fn play_lease(history: &mut History, steps: &str) {
    history.run.scenario.load.leases = 1;
    let expiry = *leases::expiries(history).keys().next().unwrap();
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
fn two_holders_at_once_or_a_write_after_expiry_are_caught() {
    assert_breaks(&[], |history| play_lease(history, "A11xA2x"));
    for steps in ["A1xA21", "A1x1", "A1A2", "A1xx"] {
        assert_breaks(&[Leases], |history| play_lease(history, steps));
    }
}

#[test]
fn a_read_that_is_old_or_untrue_is_caught() {
    for (stale, promise) in [(false, LinearizableReads), (true, Sessions)] {
        assert_breaks(&[promise], |history| {
            let call = &mut pick_read(history, stale, true).call;
            (call.sent, call.done) = (call.sent + 5 * SECOND, call.done + 5 * SECOND);
        });
        assert_breaks(&[promise], |history| {
            let Some(Answer { seen: Seen::Key { latest, .. }, .. }) =
                &mut pick_read(history, stale, true).answer
            else {
                unreachable!()
            };
            *latest = None;
        });
        assert_breaks(&[promise], |history| {
            let Some(Answer { seen: Seen::Range { entries, .. }, .. }) =
                &mut pick_read(history, stale, false).answer
            else {
                unreachable!()
            };
            *entries = entries.iter().step_by(2).collect();
        });
    }
}

#[test]
fn a_subscribers_gap_or_repeat_is_caught() {
    assert_breaks(&[Subscribers], |history| _ = history.feeds[0].deliveries.remove(5));
    assert_breaks(&[Subscribers], |history| {
        let deliveries = &mut history.feeds[0].deliveries;
        deliveries.insert(5, deliveries[5].clone());
    });
    for (first_kept, broken) in [(1, &[Subscribers][..]), (2000, &[])] {
        assert_breaks(broken, |history| {
            history.run.retained_bytes = Some(1 << 20);
            trim(history, first_kept);
            let deliveries = history.feeds[0].deliveries.split_off(20).split_off(100);
            let from = deliveries[0].entries.first().unwrap();
            let subscription = Subscription { from, ..history.feeds[0].subscription };
            history.feeds.push(Feed { subscription, deliveries });
        });
    }
}

/// Adds a follower's subscriber that gets exactly the entries under `key/1`, one at a time.
fn watch(history: &mut History) -> &mut Vec<Delivery> {
    let prefix = "key/1".to_owned();
    let entries = history.appends.iter().flat_map(|append| &append.entries);
    let wanted: Vec<Digest> =
        entries.filter(|entry| key_name(entry.key).starts_with(&prefix)).map(|entry| entry.digest).collect();
    let log = history.read_backs[0].log.iter().filter(|(_, digest)| wanted.contains(digest));
    let sightings =
        log.map(|entry| Delivery { subscriber: 0, at: 0, entries: [entry].into_iter().collect() });
    history.watches.push((Watch { site: 0, tier: "edge".into(), prefix }, sightings.collect()));
    &mut history.watches[0].1
}

#[test]
fn a_followers_gap_repeat_stray_or_stall_is_caught() {
    assert_breaks(&[], |history| assert!(watch(history).len() > 20));
    assert_breaks(&[Subscribers], |history| _ = watch(history).remove(5));
    assert_breaks(&[Subscribers], |history| watch(history).extend_from_within(5..6));
    assert_breaks(&[Subscribers], |history| {
        watch(history);
        history.watches[0].0.prefix = "key/2".into();
    });
    assert_breaks(&[OneOrder], |history| watch(history)[5].entries.runs[0].1[0] = Digest(7));
    assert_breaks(&[Progress], |history| watch(history).truncate(10));
}

#[test]
fn a_follower_that_is_staler_than_it_says_is_caught() {
    for (staleness_ms, broken) in [(1_000, &[Promise::Staleness][..]), (40_000, &[])] {
        let claim = crate::history::Staleness { site: 0, sent: 30 * SECOND, position: 1, staleness_ms };
        assert_breaks(broken, |history| history.stalenesses.push(claim));
    }
}

#[test]
fn a_stall_with_a_majority_is_caught() {
    assert_breaks(&[Progress], |history| pick(history, is_plain).outcome = unknown());
    assert_breaks(&[Progress], |history| send(history, &[7], Outcome::Refused("busy".into())));
    assert_breaks(&[Progress], |history| history.feeds[0].deliveries.truncate(10));
    assert_breaks(&[Progress], |history| _ = history.read_backs.pop());
}

#[test]
fn shedding_load_is_no_stall_but_answering_nothing_is() {
    for (unanswered_one_in, broken) in [(2, &[][..]), (1, &[Progress])] {
        assert_breaks(broken, |history| {
            let at_site = history.appends.iter_mut().filter(|append| append.call.site == 0 && !append.copy);
            let mut appends: Vec<_> = at_site.collect();
            let until = appends.len() - 10;
            appends[..until]
                .iter_mut()
                .step_by(unanswered_one_in)
                .for_each(|append| append.outcome = unknown());
        });
    }
}

#[test]
fn a_stall_without_a_refusal_is_no_overload() {
    assert_breaks(&[Progress], |history| {
        history.appends.retain(|append| !matches!(append.outcome, Outcome::Refused(_)));
        let at_site = history.appends.iter_mut().filter(|append| append.call.site == 0 && !append.copy);
        at_site.step_by(2).for_each(|append| append.outcome = unknown());
    });
}

#[test]
fn a_crash_is_caught() {
    assert_breaks(&[NoCrash], |history| {
        history.crashes.push(Crash { site: 1, at: 0, detail: "panicked".into() })
    });
}

/// Runs the Go program in `porcupine/` on these events, and returns what it printed.
fn second_opinion(events: Vec<Event>) -> String {
    let folder = tempfile::tempdir().unwrap();
    example::write(folder.path(), example::run(), events);
    let output = std::process::Command::new("go")
        .args(["run", "."])
        .arg(folder.path().join(crate::report::HISTORY_FILE))
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/porcupine"))
        .output()
        .expect("Porcupine needs Go on the PATH");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn porcupine_agrees_on_a_perfect_history_and_on_an_old_read() {
    let mut events = example::events(3000, 20 * MS, 20);
    let opinion = second_opinion(events.clone());
    assert!(opinion.starts_with("linearizable"), "{opinion}");

    let of_key = events[2000..].iter_mut().find_map(|event| match event {
        Event::Read(Read { call, session: None, answer: Some(Answer { seen: Seen::Key { .. }, .. }) }) => {
            Some(call)
        }
        _ => None,
    });
    let call = of_key.unwrap();
    (call.sent, call.done) = (call.sent + 5 * SECOND, call.done + 5 * SECOND);
    assert!(check(&example::history(events.clone())).iter().any(Verdict::is_broken));
    let opinion = second_opinion(events);
    assert!(opinion.starts_with("not linearizable"), "{opinion}");
}
