use super::*;

/// A log with one entry in each slot, every one of which begins an epoch.
#[derive(Clone)]
struct Log {
    chain: Chain,
    recent_max: usize,
    /// The name that each position had when it was written, as a session would have kept it.
    given: Vec<u64>,
    stored: BTreeMap<Bytes, Bytes>,
}

impl Log {
    fn new(recent_max: usize) -> Self {
        Self {
            chain: Chain { hash: 1, ..Chain::default() },
            recent_max,
            given: vec![0],
            stored: BTreeMap::new(),
        }
    }

    fn position(&self) -> u64 {
        self.given.len() as u64 - 1
    }

    fn empty_slot(&mut self, cluster: u64, is_restart: bool) {
        let (position, mut dirty) = (self.position(), Dirty::default());
        let parting = Parting { checksum: cluster << 32 | position, is_restart, ..Parting::default() };
        self.chain.part(parting, position, self.recent_max, &mut dirty);
        for row in dirty.iter() {
            match self.chain.row(row) {
                Some(value) => self.stored.insert(rows::encode(row), value),
                None => self.stored.remove(&rows::encode(row)),
            };
        }
    }

    fn write(mut self, cluster: u64, slots: usize) -> Self {
        for _ in 0..slots {
            self.empty_slot(cluster, false);
            self.given.push(self.name_at(u64::MAX).unwrap());
        }
        self
    }

    fn restart(mut self, cluster: u64) -> Self {
        self.empty_slot(cluster, true);
        self
    }

    fn name_at(&self, position: u64) -> Option<u64> {
        self.chain.at(position).map(|epoch| epoch.name)
    }

    /// What this log makes of a session that the other one has answered at `position`.
    fn judge(&self, other: &Self, position: u64) -> Verdict {
        Verdict::of(self.name_at(position), Some(other.given[position as usize]))
    }
}

#[test]
fn a_log_knows_every_name_that_it_ever_gave_from_a_table_that_grows_only_with_restarts() {
    let log = (0..5).fold(Log::new(20), |log, _| log.restart(1).write(1, 2000));
    assert!((0..=log.position()).all(|position| log.judge(&log, position) == Verdict::Same));
    let epochs = log.chain.between(0, u64::MAX);
    assert_eq!(epochs.len(), 1 + 4 * (1 + UNMERGED_EPOCHS) + 1 + 20);
    assert_eq!(Epoch::in_rows(&log.stored), Ok(epochs));
}

#[test]
fn a_copy_and_its_original_refuse_each_other_at_any_distance() {
    let shared = Log::new(20).restart(1).write(1, 100);
    let (original, copy) = (shared.clone().write(1, 5000), shared.restart(2).write(2, 5000));
    for position in 0..=5100 {
        let verdict = if position <= 100 { Verdict::Same } else { Verdict::Different };
        assert_eq!([original.judge(&copy, position), copy.judge(&original, position)], [verdict; 2]);
        assert_eq!(Verdict::of(original.name_at(position), copy.name_at(position)), verdict);
    }
}

/// The copy settles five open slots in its own way before any process of its own writes. Both then go on for `slots`.
fn parted_in_open_slots(slots: usize) -> (Log, Log) {
    let shared = Log::new(20).restart(1).write(1, 100);
    (shared.clone().write(1, 5 + slots), shared.write(2, 5).restart(2).write(2, slots))
}

#[test]
fn the_slots_that_were_open_at_a_restart_are_told_apart_for_good_by_the_log_that_restarted() {
    for (slots, position) in [10, 5000].into_iter().flat_map(|slots| (101..=110).map(move |at| (slots, at))) {
        let (original, copy) = parted_in_open_slots(slots);
        assert_eq!(copy.judge(&original, position), Verdict::Different);
    }
}

/// The limit that `docs/guarantees.md` states. Nothing in the original shows where it was copied, so it cannot keep those epochs.
#[test]
fn only_the_open_slots_of_a_copy_pass_at_an_original_that_has_merged_them() {
    let passing = |slots| {
        let (original, copy) = parted_in_open_slots(slots);
        Vec::from_iter((101..=copy.position()).filter(|at| original.judge(&copy, *at) != Verdict::Different))
    };
    assert_eq!((passing(10), passing(5000)), (vec![], vec![101, 102, 103, 104, 105]));
}

#[test]
fn the_table_is_bounded_under_endless_restarts_and_passes_nothing_that_it_has_forgotten() {
    let log = (0..OLD_EPOCHS_MAX + 100).fold(Log::new(20), |log, _| log.restart(1).write(1, 1));
    assert_eq!(log.stored.len(), OLD_EPOCHS_MAX + 20);
    assert_eq!([80, 81].map(|position| log.judge(&log, position)), [Verdict::Unknown, Verdict::Same]);
}

#[test]
fn a_position_without_a_name_passes_for_no_named_one() {
    assert_eq!(
        [Some(7 << 32 | 1), Some(7), None].map(|name| Verdict::of(Some(0), name)),
        [Verdict::Unknown; 3]
    );
}

#[test]
fn an_epoch_without_entries_gives_way_but_the_series_that_it_began_goes_on() {
    let mut log = Log::new(20).write(1, 1).restart(1);
    (0..50).for_each(|cluster| log.empty_slot(cluster, false));
    let epochs = log.write(1, 2).chain.between(1, u64::MAX);
    let [before, after, next] = epochs[..] else { panic!("{epochs:?}") };
    assert!(before.series() != after.series() && after.series() == next.series() && after.name != next.name);
}

#[test]
fn a_snapshot_has_no_name_for_the_positions_before_its_epochs() {
    let mut chain = Chain::default();
    chain.begin(Epoch { first: 3, name: 7 }, 0, 9, &mut Dirty::default());
    assert_eq!([0, 2, 3].map(|at| chain.at(at).map(|epoch| epoch.name)), [None, None, Some(7)]);
}
