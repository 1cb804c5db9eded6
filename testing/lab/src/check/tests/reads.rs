//! Wrong answers to readers and subscribers, at replicas and at followers.

use super::*;

fn pick_read(history: &mut History, stale: bool, of_key: bool) -> &mut Read {
    let is_of_key = |read: &Read| matches!(read.answer, Some(Answer { seen: Seen::Key { .. }, .. }));
    history.reads[500..]
        .iter_mut()
        .find(|read| read.session.is_some() == stale && is_of_key(read) == of_key)
        .unwrap()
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
fn a_stale_read_from_before_its_sessions_append_or_failed_condition_is_caught() {
    for is_written in [true, false] {
        assert_breaks(&[Sessions], |history| {
            let append = pick(history, |append| match append.outcome {
                Outcome::Written(_) => is_written,
                Outcome::Mismatch(position) => !is_written && position > 0,
                _ => false,
            });
            append.session = Some(99);
            let after = append.call.done + 1;
            let call = Call { due: after, sent: after, done: after + 1, ..append.call };
            let answer = Answer { position: 0, seen: Seen::Key { key: 0, latest: None } };
            history.reads.push(Read { call, session: Some(99), answer: Some(answer) });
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
