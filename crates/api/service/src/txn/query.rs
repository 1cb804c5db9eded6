//! Evaluating the comparisons of a transaction that writes nothing, on the store as of one point.
//!
//! A comparison passes over any number of keys that do not exist there, so the work goes in turns. The state's evaluation cannot be
//! paused. Each turn therefore begins it again, and answers from memory what it has asked before. Its allowance bounds that.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorumline_api::Error;
use quorumline_port::{Caller, errors};
use quorumline_state::{Allowance, Entry, Halt, Latest, Step, Txn, View, key_after};
use quorumline_store::{Keys, Query, ReadAt, ReadError, Store};
use quorumline_version::ClusterVersion;

use super::limits::READ_TURN;
use crate::store_reader::StoreReader;

/// The steps that the transaction takes.
pub async fn evaluate(
    reader: &StoreReader,
    caller: &Caller,
    txn: &Arc<Txn>,
    at: ReadAt,
) -> Result<Vec<Step>, Error> {
    let (mut answers, held) = (Answers::default(), caller.charge(0));
    loop {
        let (txn, has_compares) = (txn.clone(), txn.all_compares().next().is_some());
        let turn = move |store: &Store| {
            // The time for going over the earlier answers does not count, or it could leave none for new ones.
            let deadline = std::cell::LazyCell::new(|| Instant::now() + READ_TURN);
            let verdict = take_turn(store, &txn, at, &mut answers, || *deadline > Instant::now())?;
            Ok((verdict, answers))
        };
        let verdict;
        (verdict, answers) = match has_compares {
            true => reader.read_in_turn(caller, turn).await?,
            false => turn(reader.store()).map_err(errors::unreadable)?,
        };
        match verdict {
            Verdict::Steps(steps) => return Ok(steps),
            Verdict::TooManyKeys => return Err(errors::too_many_keys()),
            Verdict::Unfinished => held.raise_to(answers.bytes),
        }
    }
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Steps(Vec<Step>),
    TooManyKeys,
    Unfinished,
}

type Found = Vec<(Bytes, Latest)>;

/// What the store has answered so far, in the order of the questions of each kind.
#[derive(Default)]
struct Answers {
    latest: Vec<Option<Latest>>,
    values: Vec<Bytes>,
    /// With where it goes on, if it is unfinished.
    ranges: Vec<(Found, Option<Bytes>)>,
    /// The memory of all that.
    bytes: usize,
}

fn take_turn(
    store: &Store,
    txn: &Txn,
    at: ReadAt,
    answers: &mut Answers,
    has_time: impl Fn() -> bool,
) -> Result<Verdict, ReadError> {
    // A query is not in the log, so it need not wait for a cluster version.
    let allowance = txn.allowance_max(ClusterVersion::NEWEST);
    let mut view = AsOf { store, at, answers, asked: Asked::default(), has_time, has_read: false };
    match txn.choose(&mut view, &mut Allowance(allowance)) {
        Ok(choices) => Ok(Verdict::Steps(choices.into_iter().map(Step::Chose).collect())),
        Err(Halt::View(Stop::OutOfTime)) => Ok(Verdict::Unfinished),
        Err(Halt::View(Stop::Failed(error))) => Err(error),
        Err(Halt::OverAllowance | Halt::Refused(_)) => Ok(Verdict::TooManyKeys),
    }
}

/// How many questions of each kind this turn has been asked.
#[derive(Default)]
struct Asked {
    latest: usize,
    values: usize,
    ranges: usize,
}

struct AsOf<'a, F> {
    store: &'a Store,
    at: ReadAt,
    answers: &'a mut Answers,
    asked: Asked,
    has_time: F,
    has_read: bool,
}

enum Stop {
    OutOfTime,
    Failed(ReadError),
}

impl<F: Fn() -> bool> AsOf<'_, F> {
    /// Each turn reads at least once.
    fn begin_read(&mut self) -> Result<(), Stop> {
        let is_first = !std::mem::replace(&mut self.has_read, true);
        if (self.has_time)() || is_first { Ok(()) } else { Err(Stop::OutOfTime) }
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Entry>, Stop> {
        self.begin_read()?;
        Ok(self.store.get_at(key, self.at).map_err(Stop::Failed)?.entry)
    }
}

/// A key whose value has been purged counts as absent.
fn unless_purged(entry: &Entry) -> Option<Latest> {
    (entry.purged_by() == 0).then(|| Latest::of(entry, None))
}

impl<F: Fn() -> bool> View for AsOf<'_, F> {
    type Error = Stop;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Stop> {
        if self.asked.latest == self.answers.latest.len() {
            let latest = self.get(key)?.as_ref().and_then(unless_purged);
            self.answers.bytes += 2 * size_of_val(&latest);
            self.answers.latest.push(latest);
        }
        self.asked.latest += 1;
        Ok(self.answers.latest[self.asked.latest - 1])
    }

    fn value(&mut self, key: &[u8], _: &Latest) -> Result<Bytes, Stop> {
        if self.asked.values == self.answers.values.len() {
            // A slice would keep its neighbours in the file alive.
            let value = Bytes::copy_from_slice(&self.get(key)?.and_then(|it| it.value).unwrap_or_default());
            self.answers.bytes += value.len() + 2 * size_of::<Bytes>();
            self.answers.values.push(value);
        }
        self.asked.values += 1;
        Ok(self.answers.values[self.asked.values - 1].clone())
    }

    fn range(&mut self, start: &[u8], end: Option<&[u8]>, count: usize) -> Result<Found, Stop> {
        let index = self.asked.ranges;
        self.asked.ranges += 1;
        if index == self.answers.ranges.len() {
            self.answers.bytes += 2 * size_of::<(Found, Option<Bytes>)>();
            self.answers.ranges.push((Vec::new(), Some(Bytes::copy_from_slice(start))));
        }
        while let Some(start) = self.answers.ranges[index].1.clone() {
            self.begin_read()?;
            let (found, next) = &mut self.answers.ranges[index];
            let (keys, at, count_max) = (Keys { start: &start, end }, Some(self.at), count - found.len());
            let query =
                Query { keys, at, count_max, bytes_max: usize::MAX, keys_only: true, begins_page: false };
            let page = self.store.range(&query, &self.has_time).map_err(Stop::Failed)?;
            for (key, latest) in page.entries.iter().filter_map(|it| it.key.clone().zip(unless_purged(it))) {
                self.answers.bytes += key.len() + 2 * size_of::<(Bytes, Latest)>();
                found.push((key, latest));
            }
            *next = page.last_key.filter(|_| page.more && found.len() < count).map(|last| key_after(&last));
        }
        Ok(self.answers.ranges[index].0.clone())
    }
}

#[cfg(test)]
mod tests {
    use quorumline_disk::SimDisk;
    use quorumline_state::{Compare, Epoch, Field, Op, Operand, Relation};
    use quorumline_store::Limits;

    use super::*;

    /// The keys 0000 to 1999, at the positions from 1 on.
    fn store() -> Store {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::new(1 << 30), 0, "".into()).unwrap();
        let entries = Vec::from_iter((1..=2000).map(|position| {
            let key = Some(format!("{:04}", position - 1).into());
            Entry { position, key, value: Some("v".into()), continued: false, fence: None, meta: None }
        }));
        store.extend(&[Epoch::START], &entries, 2000, "".into()).unwrap();
        store
    }

    fn comparing(compares: Vec<Compare>, then: Vec<Op>) -> Txn {
        Txn { compares, ..Txn::of(then) }
    }

    /// The verdict in turns that have no time at all, and how many it took.
    fn in_turns(store: &Store, txn: &Txn, at: u64) -> (Verdict, usize) {
        let (mut answers, at) = (Answers::default(), ReadAt::resuming(at));
        let mut verdicts =
            (1..10_000).map(|turns| (take_turn(store, txn, at, &mut answers, || false).unwrap(), turns));
        verdicts.find(|(verdict, _)| *verdict != Verdict::Unfinished).expect("each turn gains something")
    }

    #[test]
    fn keys_that_were_written_later_are_passed_a_few_in_each_turn() {
        let keys = quorumline_state::Keys::prefix("1".into());
        let none = Compare { keys, relation: Relation::Equal, operand: Operand::Number(Field::Version, 0) };
        let (verdict, turns) = in_turns(&store(), &comparing(vec![none], vec![]), 1);
        assert_eq!(verdict, Verdict::Steps(vec![Step::Chose(true)]));
        assert!((10..=200).contains(&turns), "{turns}");
    }

    #[test]
    fn the_turns_change_no_verdict() {
        let store = store();
        let compare = |keys, relation, operand| Compare { keys, relation, operand };
        let prefix = |prefix: &'static str| quorumline_state::Keys::prefix(prefix.into());
        let one = |key: &'static str| quorumline_state::Keys::One(key.into());
        let is_before =
            |keys, position| compare(keys, Relation::Less, Operand::Number(Field::Position, position));
        let has_value = |keys| compare(keys, Relation::Equal, Operand::Value("v".into()));
        let nested = [
            is_before(prefix("0"), 500),
            has_value(one("0400")),
            has_value(prefix("009")),
            is_before(one("0100"), 100),
            is_before(prefix(""), 1500),
        ];
        let nested = nested.map(|compare| Op::Txn(comparing(vec![compare], vec![])));
        let txn = comparing(vec![has_value(prefix("00")), is_before(one("0001"), 3)], nested.into());
        for (at, holds) in
            [(300, [true, true, false, true, false, true]), (2000, [true, false, true, true, false, false])]
        {
            let expected = Verdict::Steps(holds.map(Step::Chose).into());
            let whole = take_turn(&store, &txn, ReadAt::resuming(at), &mut Answers::default(), || true);
            assert_eq!([&whole.unwrap(), &in_turns(&store, &txn, at).0], [&expected; 2]);
        }
    }
}
