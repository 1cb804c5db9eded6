//! Appends that are lost, invented, misplaced, or let past a condition or a lease.

use super::*;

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

/// An entry's 18 bytes, and its metadata: a length, a time of 6 bytes, and a revision of 2 at the end of the example's log.
const FRAME: usize = 18 + 1 + 6 + 2;
const AUTHOR: usize = "root".len();

#[test]
fn a_log_one_byte_short_of_its_retention_is_caught() {
    // Three entries with no key, a value of one byte, and two bytes for their place in the batch.
    for (retained_bytes, broken) in [
        (3 * (FRAME + AUTHOR + 1 + 2) as u64, &[][..]),
        (3 * (FRAME + AUTHOR + 1 + 2) as u64 + 1, &[NothingLost]),
    ] {
        assert_breaks(broken, |history| {
            let first = extend_logs(history, &[7, 8, 9]);
            send(history, &[7, 8, 9], Outcome::Written(first));
            history.run.retained_bytes = Some(retained_bytes);
            trim(history, first);
        });
    }
}

#[test]
fn an_entrys_length_counts_from_cluster_version_4_and_a_doubt_fails_by_its_own_name() {
    // A lone entry with no key and a value of one byte.
    let old = (FRAME + AUTHOR + 1) as u64;
    for (versions, retained_bytes, broken) in [
        (3..=3, old + 1, &[NothingLost][..]),
        (4..=4, old + 1, &[]),
        (4..=4, old + 2, &[NothingLost]),
        (3..=4, old, &[]),
        (3..=4, old + 1, &[Conclusive]),
        (3..=4, old + 2, &[NothingLost]),
    ] {
        assert_breaks(broken, |history| {
            let first = extend_logs(history, &[7]);
            send(history, &[7], Outcome::Written(first));
            (history.run.retained_bytes, history.run.cluster_versions) = (Some(retained_bytes), versions);
            trim(history, first);
        });
    }
}

#[test]
fn after_an_entry_that_nobody_saw_a_log_that_is_barely_short_is_in_doubt() {
    let counted = (FRAME + AUTHOR + 1) as u64;
    for (retained_bytes, broken) in
        [(counted, &[][..]), (counted + 1, &[Conclusive]), (counted + 5, &[NothingLost])]
    {
        assert_breaks(broken, |history| {
            let first = extend_logs(history, &[6, 7]) + 1;
            send(history, &[7], Outcome::Written(first));
            history.run.retained_bytes = Some(retained_bytes);
            trim(history, first);
        });
    }
}

#[test]
fn retention_is_exact_to_the_byte_for_keys_and_leases() {
    // An entry with a key and a value also names its payer, in 4 bytes. The lease's token takes 2, and an expiry has no author.
    let keyed = FRAME + AUTHOR + key_name(Some(500)).len() + 4 + 1;
    let acquired = FRAME + AUTHOR + "lease/0".len() + 4 + 2 + 1;
    let [fenced, expired] = [FRAME + AUTHOR + 1, FRAME + "lease/0".len()];
    let kept_bytes = (keyed + acquired + fenced + expired) as u64;
    for (retained_bytes, broken) in [(kept_bytes, &[][..]), (kept_bytes + 1, &[NothingLost])] {
        assert_breaks(broken, |history| {
            let first = extend_logs(history, &[6]);
            send(history, &[6], Outcome::Written(first));
            history.appends.last_mut().unwrap().entries[0].key = Some(500);
            history.read_backs.iter_mut().for_each(|read_back| read_back.keys.push((500, first, Digest(6))));
            play_lease(history, "A1x");
            history.run.retained_bytes = Some(retained_bytes);
            trim(history, first);
        });
    }
}

#[test]
fn an_entry_that_nobody_sent_or_that_was_refused_is_caught() {
    assert_breaks(&[NothingInvented], |history| _ = extend_logs(history, &[7]));
    assert_breaks(&[NothingInvented, Progress], |history| {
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

#[test]
fn two_holders_at_once_or_a_write_after_expiry_are_caught() {
    assert_breaks(&[], |history| play_lease(history, "A11xA2x"));
    for steps in ["A1xA21", "A1x1", "A1A2", "A1xx"] {
        assert_breaks(&[Leases], |history| play_lease(history, steps));
    }
}
