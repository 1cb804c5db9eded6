use super::*;

/// Each slot has ten entries, and takes a second.
fn point(slot: u64) -> Point {
    Point { position: 10 * slot, slot, time_ms: 1000 * slot, checksum: slot }
}

fn listed(kind: Kind, start: Point, end: Point) -> Listed {
    let name = Name { kind, cluster: 1, start, end };
    Listed { name, path: name.to_string(), bytes: 1, stored_at_ms: end.time_ms }
}

fn pieces(snapshots: &[u64], log: &[(u64, u64)]) -> Vec<Listed> {
    let at = |kind| snapshots.iter().map(move |slot| listed(kind, point(*slot), point(*slot)));
    let log = log.iter().map(|(start, end)| listed(Kind::Log, point(*start), point(*end)));
    at(Kind::Snapshot).chain(at(Kind::Restrictions)).chain(log).collect()
}

fn spans(catalog: &Catalog) -> Vec<(u64, u64)> {
    catalog.spans().iter().map(|it| (it.first.slot, it.last.slot)).collect()
}

/// The slots at which the plan's pieces end.
fn plan(catalog: &Catalog, target: Target) -> std::result::Result<Vec<u64>, String> {
    let plan = catalog.plan(target).map_err(|error| error.to_string())?;
    Ok(iter::once(plan.snapshot).chain(plan.log).map(|it| it.name.end.slot).collect())
}

#[test]
fn a_plan_takes_the_last_snapshot_before_its_target_and_only_the_log_that_it_needs() {
    let catalog = Catalog::new(pieces(&[2, 7], &[(1, 3), (3, 6), (6, 9), (9, 12)])).unwrap();
    for (target, slots) in [
        (Target::Latest, &[7, 9, 12][..]),
        (Target::Position(20), &[2]),
        (Target::Position(60), &[2, 3, 6]),
        (Target::Position(61), &[2, 3, 6, 9]),
        // The next piece may begin with more requests of the same millisecond.
        (Target::TimeMs(6000), &[2, 3, 6, 9]),
        (Target::TimeMs(12_000), &[7, 9, 12]),
    ] {
        assert_eq!(plan(&catalog, target).unwrap(), slots, "{target:?}");
    }
    for (target, words) in [
        (Target::Position(19), "before the archive"),
        (Target::TimeMs(1999), "before the archive"),
        (Target::Position(121), "after the archive"),
        (Target::TimeMs(12_001), "after the archive"),
    ] {
        assert!(plan(&catalog, target).unwrap_err().contains(words), "{target:?}");
    }
}

#[test]
fn one_writers_pieces_fill_anothers_hole_and_a_hole_that_stays_is_named() {
    let mended = Catalog::new(pieces(&[1], &[(1, 3), (6, 9), (2, 5), (5, 7)])).unwrap();
    assert_eq!((spans(&mended), mended.ends()), (vec![(1, 9)], vec![point(9)]));

    let catalog = Catalog::new(pieces(&[1, 7], &[(1, 3), (6, 9), (10, 11)])).unwrap();
    assert_eq!((spans(&catalog), catalog.ends()), (vec![(1, 3), (7, 9)], vec![point(3), point(9)]));
    for (target, after, before) in [(Target::Position(65), 0, 1), (Target::Latest, 1, 2)] {
        let error = plan(&catalog, target).unwrap_err();
        assert!([after, before].iter().all(|index| error.contains(&catalog.log[*index].path)), "{error}");
    }
}

#[test]
fn the_log_of_a_clone_or_from_before_a_move_continues_nothing() {
    let clone = listed(Kind::Log, Point { checksum: 99, ..point(3) }, point(20));
    assert_eq!(spans(&Catalog::new([pieces(&[1], &[(1, 3)]), vec![clone]].concat()).unwrap()), [(1, 3)]);

    let moved = |slot| Point { position: 5000 + slot, checksum: 100 + slot, ..point(slot) };
    let after = [listed(Kind::Snapshot, moved(5), moved(5)), listed(Kind::Log, moved(4), moved(7))];
    let catalog = Catalog::new([&pieces(&[1], &[(1, 6), (6, 30)])[..], &after].concat()).unwrap();
    assert_eq!(spans(&catalog), [(1, 30), (5, 7)]);
    assert_eq!(plan(&catalog, Target::Latest).unwrap(), [5, 7]);
}

#[test]
fn pruning_leaves_all_of_the_window_restorable_and_never_the_archive_without_its_own_snapshot() {
    let all = pieces(&[1, 4, 8, 12], &[(1, 3), (3, 6), (6, 9), (9, 13)]);
    let left = |all: &[Listed], keep_ms| {
        let catalog = Catalog::new(all.to_vec()).unwrap();
        let own = catalog.snapshots.iter().rfind(|it| it.name.end == point(12)).unwrap();
        let expired = Vec::from_iter(catalog.expired(own, own.name.end, keep_ms, u64::MAX, 0));
        let left = Catalog::new(all.iter().filter(|it| !expired.contains(it)).cloned().collect()).unwrap();
        (spans(&left), [left.snapshots.len(), left.log.len(), left.restrictions.len()])
    };
    assert_eq!(left(&all, u64::MAX), (vec![(1, 13)], [4, 4, 4]));
    assert_eq!(left(&all, 5000), (vec![(4, 13)], [3, 3, 3]));
    assert_eq!(left(&all, 0), (vec![(12, 13)], [1, 1, 1]));

    let forged = Point { time_ms: 0, ..point(50) };
    let with_forgery = [&all[..], &[listed(Kind::Snapshot, forged, forged)]].concat();
    assert_eq!(left(&with_forgery, 0).0[0], (12, 13));
}

#[test]
fn an_idle_clusters_snapshots_expire_by_when_they_were_stored() {
    let again = |stored_at_ms| {
        let snapshot = listed(Kind::Snapshot, point(12), point(12));
        Listed { stored_at_ms, path: format!("{}.{stored_at_ms}", snapshot.path), ..snapshot }
    };
    let earlier = pieces(&[1, 4, 8], &[(1, 3), (3, 6), (6, 9), (9, 12)]);
    let mut catalog =
        Catalog::new([earlier, [12_000, 20_000, 28_000, 36_000].map(again).into()].concat()).unwrap();
    let expired =
        Vec::from_iter(catalog.expired(&catalog.snapshots[6], point(12), 5000, u64::MAX, 0).cloned());
    catalog.retain(|it| !expired.contains(it));
    // Idle time expires nothing else.
    assert_eq!(
        Vec::from_iter(catalog.snapshots.iter().map(|it| it.stored_at_ms)),
        [4000, 8000, 28_000, 36_000]
    );
    assert_eq!((spans(&catalog), catalog.log.len(), catalog.restrictions.len()), (vec![(4, 12)], 3, 2));
}

#[test]
fn nothing_expires_because_one_clock_has_jumped_even_if_the_log_and_the_store_share_it() {
    const MONTH: u64 = 30 * 86_400_000;
    for (log_ms, stored_ms) in [(MONTH, 0), (0, MONTH), (MONTH, MONTH)] {
        let now = Point { time_ms: 13_000 + log_ms, ..point(13) };
        let own = Listed { stored_at_ms: 13_000 + stored_ms, ..listed(Kind::Snapshot, now, now) };
        let catalog = Catalog::new([pieces(&[1, 4, 8, 12], &[(1, 13)]), vec![own.clone()]].concat()).unwrap();
        assert_eq!(catalog.expired(&own, now, 14_000, u64::MAX, 0).count(), 0, "{log_ms} {stored_ms}");
    }
}

#[test]
fn slots_without_entries_leave_no_hole() {
    let restarted = Point { position: 30, ..point(5) };
    let catalog =
        Catalog::new([pieces(&[1], &[(1, 3)]), vec![listed(Kind::Snapshot, restarted, restarted)]].concat())
            .unwrap();
    assert_eq!(spans(&catalog), [(1, 5)]);
    assert_eq!(plan(&catalog, Target::TimeMs(4000)).unwrap(), [1, 3]);
}

#[test]
fn pieces_of_two_clusters_are_refused() {
    let mut all = pieces(&[1], &[(1, 3)]);
    all[2].name.cluster = 2;
    assert!(matches!(Catalog::new(all), Err(Error::TwoClusters(..))));
}

#[test]
fn a_successor_that_went_back_in_time_hides_and_expires_none_of_the_later_log() {
    let [first, own] = [(1, 3000), (9, 20_000)].map(|(slot, time_ms)| {
        let at = Point { position: 5000 + slot, time_ms, ..point(slot) };
        listed(Kind::Snapshot, at, at)
    });
    let catalog =
        Catalog::new([pieces(&[2], &[(2, 6), (6, 12)]), vec![first, own.clone()]].concat()).unwrap();
    assert_eq!(plan(&catalog, Target::TimeMs(7000)).unwrap(), [2, 6, 12]);
    assert_eq!(catalog.expired(&own, own.name.end, 13_000, u64::MAX, 0).count(), 0);
}
