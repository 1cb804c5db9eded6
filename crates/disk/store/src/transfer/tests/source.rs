use super::*;

fn reply(source: &Store, ask: Ask) -> Reply {
    wire::decode::<(Reply, Shown)>(source.serve(&wire::encode(&(ask, Held::default())), u64::MAX)).unwrap().0
}

/// How far the reply goes, unless it is a refusal.
fn end(source: &Store, positions: Range<u64>, latest_at: Option<u64>) -> Option<u64> {
    match reply(source, Ask::Entries { positions, latest_at }) {
        Reply::Entries(entries) => Some(entries.end),
        _ => None,
    }
}

#[test]
fn a_reply_stops_once_it_has_sent_or_scanned_enough_or_at_a_hole() {
    let source = store(0);
    let versions: Vec<_> = (1..100).map(|position| Entry { position, ..entry(0) }).collect();
    source.extend(&[], &versions, 99, Bytes::new()).unwrap();
    assert_eq!([end(&source, 1..99, None), end(&source, 1..99, Some(99))], [Some(9), Some(27)]);
    assert_eq!(end(&source, 5..5, None), None);

    let with_a_hole = jumped(3, &store(50));
    assert_eq!([end(&with_a_hole, 1..50, None), end(&with_a_hole, 4..50, None)], [Some(4), None]);
}

#[test]
fn rows_come_only_from_a_store_that_is_far_enough_and_only_as_far_as_they_have_changed() {
    let source = store(5);
    let changes = |since, slot_min| match reply(&source, Ask::Rows { since, after: None, slot_min }) {
        Reply::Rows(rows) => Some(rows.changes.len()),
        _ => None,
    };
    assert_eq!([changes(Some(4), 5), changes(Some(5), 5), changes(Some(4), 6)], [Some(1), Some(0), None]);
}

#[test]
fn an_offered_index_outlasts_merges_while_it_is_asked_for_and_no_longer() {
    let source = store(20);
    let Ok(Reply::Index(index)) = source.serve_index(0, Default::default()) else { panic!("no offer") };
    let first_bytes = || source.serve_file(index.offer, 0, 3..30).unwrap();
    let expected = first_bytes().unwrap();
    for last in 21..60 {
        grow(&source, last);
        while source.maintain().unwrap() {}
        assert_eq!(first_bytes().unwrap(), expected);
    }
    grow(&source, 63);
    assert_eq!(first_bytes(), None);
}
