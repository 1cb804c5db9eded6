//! What the survivors of a lost majority hold beyond their stores, put together and in order.
//!
//! A replica that is lost may have acknowledged any command that a survivor holds, in memory or only in its WAL. Each survivor
//! may lack batches and decisions that another has, so they hand over their records as they are, and those are merged here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::{self, Batch};
use crate::checkpoint::Checkpoint;
use crate::codec::{Malformed, decode};
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::Value;
use crate::slot::Step;
use crate::wal::Record;

/// The batches of some WALs, and the likeliest value of each slot.
#[derive(Debug, Default)]
pub struct Remains {
    batches: BTreeMap<(Incarnation, u64), Arc<Batch>>,
    slots: BTreeMap<u64, (Evidence, Arc<Value>)>,
}

/// A command, and how well its place is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remain {
    pub command: Bytes,
    /// The first after a gap in its lane may be the end of a command that was split.
    pub is_whole: bool,
    pub lane: Incarnation,
    /// No survivor has the batch before it in its lane.
    pub resumes_lane: bool,
    /// A survivor knows the decision of its slot, and it cannot have been in an earlier one that none knows.
    pub is_placed: bool,
    /// No survivor has some earlier decision or batch, which may have held another attempt of its request.
    pub follows_gap: bool,
}

/// Why a slot is taken to have a value, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Opened,
    Voted(Step),
    Decided,
}

impl Remains {
    /// Whether [`Self::add`] needs this record of a replica whose store stands at `stored`.
    pub fn needs(stored: &Checkpoint, record: &[u8]) -> bool {
        match decode(record) {
            Ok(Record::Batch(batch)) => is_beyond(stored, batch.header.incarnation, batch.header.index),
            Ok(Record::Register { slot, .. } | Record::Decided { slot, .. }) => slot.number > stored.slot,
            Ok(Record::FreshBase(_)) | Err(_) => true,
            Ok(_) => false,
        }
    }

    /// Takes the next record of one replica.
    pub fn add(&mut self, record: &[u8]) -> Result<(), Malformed> {
        match decode(record)? {
            Record::Batch(batch) => {
                let batch = Batch::decoded(batch, record, Bytes::copy_from_slice(record));
                if let Some((slot, value)) = &batch.header.opens {
                    self.note(slot.number, Evidence::Opened, value);
                }
                self.batches.insert((batch.header.incarnation, batch.header.index), batch);
            }
            Record::Register { slot, register, .. } => {
                if let Some(value) = register.best.as_ref().map(|it| &it.value).or(register.values().next()) {
                    self.note(slot.number, Evidence::Voted(register.step), value);
                }
            }
            Record::Decided { slot, value } => self.note(slot.number, Evidence::Decided, &value),
            Record::FreshBase(_) => *self = Self::default(),
            _ => {}
        }
        Ok(())
    }

    /// Adds all that another replica holds.
    pub fn merge(&mut self, other: Self) {
        self.batches.extend(other.batches);
        other.slots.iter().for_each(|(number, (evidence, value))| self.note(*number, *evidence, value));
    }

    fn note(&mut self, slot: u64, evidence: Evidence, value: &Arc<Value>) {
        if self.slots.get(&slot).is_none_or(|(known, _)| *known <= evidence) {
            self.slots.insert(slot, (evidence, value.clone()));
        }
    }

    fn has_batches(&self, from: &Cut, to: &Cut) -> bool {
        to.prefixes().all(|Prefix { incarnation, count }| {
            (from.count(incarnation)..count).all(|index| self.batches.contains_key(&(incarnation, index)))
        })
    }

    /// Every command beyond `stored`: slot by slot, and then those that no known slot covers.
    pub fn commands(&self, stored: &Checkpoint) -> Vec<Remain> {
        let (mut covered, mut cuts) = (stored.cut.clone(), Vec::new());
        // A value need not name every lane. After a slot that may have held anything, only a decision shows where a lane stands.
        let (mut last, mut gapless, mut placed) = (stored.slot, 0, BTreeSet::new());
        let mut known_since_doubt: Option<BTreeSet<Incarnation>> = None;
        for (&number, (evidence, value)) in self.slots.range(stored.slot + 1..) {
            let is_decided = *evidence == Evidence::Decided;
            if number != std::mem::replace(&mut last, number) + 1 || !is_decided {
                known_since_doubt = Some(BTreeSet::new());
            }
            for Prefix { incarnation, .. } in value.cut.prefixes().filter(|_| is_decided) {
                if known_since_doubt.as_mut().is_none_or(|known| !known.insert(incarnation)) {
                    placed.insert((cuts.len(), incarnation));
                }
            }
            covered.merge(&value.cut);
            if gapless == cuts.len() && known_since_doubt.is_none() {
                gapless += usize::from(self.has_batches(cuts.last().unwrap_or(&stored.cut), &covered));
            }
            cuts.push(covered.clone());
        }
        let slot_of =
            |incarnation, count| cuts.partition_point(|cut| !cut.covers(Prefix { incarnation, count }));
        // No cut ends within a command.
        let begins_command = |incarnation, index| {
            let cut = cuts.get(slot_of(incarnation, index));
            index == stored.cut.count(incarnation) || cut.is_some_and(|cut| cut.count(incarnation) == index)
        };

        let beyond = self.batches.iter().filter(|((lane, index), _)| is_beyond(stored, *lane, *index));
        let batches = Vec::from_iter(beyond.map(|(_, batch)| batch.clone()));
        let follows = |earlier: &Arc<Batch>, later: &Arc<Batch>| {
            (earlier.header.incarnation, earlier.header.index + 1)
                == (later.header.incarnation, later.header.index)
        };
        let mut commands = Vec::new();
        for run in batches.chunk_by(follows) {
            let (incarnation, first) = (run[0].header.incarnation, run[0].header.index);
            let mut is_whole = begins_command(incarnation, first);
            let mut resumes_lane = first > stored.cut.count(incarnation);
            for joined in run.chunk_by(|earlier, _| earlier.header.continued) {
                let slot = slot_of(incarnation, joined[0].header.index + 1);
                for (_, command) in batch::commands(joined) {
                    let remain = Remain {
                        command: command.into(),
                        is_whole: std::mem::replace(&mut is_whole, true),
                        lane: incarnation,
                        resumes_lane: std::mem::take(&mut resumes_lane),
                        is_placed: placed.contains(&(slot, incarnation)),
                        follows_gap: slot >= gapless,
                    };
                    commands.push((slot, remain));
                }
                is_whole = true;
            }
        }
        commands.sort_by_key(|(slot, ..)| *slot);
        commands.into_iter().map(|(_, remain)| remain).collect()
    }
}

/// A store that is far behind does not know the members that have joined since, so only those that it has seen leave are left out.
fn is_beyond(stored: &Checkpoint, incarnation: Incarnation, index: u64) -> bool {
    index >= stored.cut.count(incarnation) && !stored.was_removed(incarnation.member)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Header;
    use crate::codec::encode;
    use crate::cut::LogPoint;
    use crate::members::DiskId;
    use crate::testing::{incarnation, members, value};
    use crate::wal::Base;

    fn stored() -> Checkpoint {
        Checkpoint::genesis(members(0..3))
    }

    fn batch(incarnation: Incarnation, index: u64, continued: bool, text: &str) -> Bytes {
        let header = Header { incarnation, index, continued, opens: None, change: None };
        Batch::new(header, &[text.as_bytes()]).encoded.clone()
    }

    fn decided(slot: u64, lane: Incarnation, count: u64) -> Bytes {
        encode(&Record::Decided {
            slot: stored().era.slot(slot),
            value: Value::clone(&value(lane, count)).into(),
        })
    }

    fn remains(survivors: &[&[Bytes]]) -> Vec<Remain> {
        let mut all = Remains::default();
        for records in survivors {
            let mut own = Remains::default();
            records.iter().filter(|it| Remains::needs(&stored(), it)).for_each(|it| own.add(it).unwrap());
            all.merge(own);
        }
        all.commands(&stored())
    }

    /// A command that may not be whole ends with a question mark.
    fn commands(survivors: &[&[Bytes]]) -> Vec<String> {
        let show =
            |it: Remain| format!("{}{}", it.command.escape_ascii(), if it.is_whole { "" } else { "?" });
        remains(survivors).into_iter().map(show).collect()
    }

    #[test]
    fn a_place_is_known_only_from_decisions_that_leave_no_doubt_of_its_lane() {
        let lane = incarnation(1, 1);
        let places = |batches: &[u64], slots: &[u64]| {
            let batches = Vec::from_iter(batches.iter().map(|index| batch(lane, *index, false, "")));
            let slots = Vec::from_iter(slots.iter().map(|slot| decided(*slot, lane, *slot)));
            Vec::from_iter(remains(&[&batches, &slots]).iter().map(|it| (it.follows_gap, it.is_placed)))
        };
        let (exact, placed, loose) = ((false, true), (true, true), (true, false));
        assert_eq!(places(&[0, 1, 2], &[1, 2]), [exact, exact, loose]);
        assert_eq!(places(&[0, 2], &[1, 2, 3]), [exact, placed]);
        assert_eq!(places(&[0, 1, 2, 3], &[1, 3, 4]), [exact, loose, loose, placed]);

        let holed = [0, 2, 3].map(|index| batch(lane, index, false, ""));
        assert!(remains(&[&holed]).iter().map(|it| it.resumes_lane).eq([false, true, false]));

        // A replica that wakes from a pause may open a slot that has long been decided otherwise.
        let (woken, slot) = (incarnation(2, 1), stored().era.slot(1));
        let opens = Some((slot, value(woken, 1)));
        let header = Header { incarnation: woken, index: 0, continued: false, opens, change: None };
        let records =
            [Batch::new(header, &[b""]).encoded.clone(), batch(lane, 0, false, ""), decided(2, lane, 1)];
        assert!(remains(&[&records]).iter().map(|it| (it.follows_gap, it.is_placed)).eq([loose, loose]));
    }

    #[test]
    fn survivors_fill_each_others_gaps_in_the_order_of_the_slots() {
        let (one, two) = (incarnation(1, 1), incarnation(2, 1));
        let first = [
            batch(one, 0, false, "b"),
            batch(two, 1, true, "sp"),
            batch(one, 1, false, "open"),
            decided(2, one, 1),
        ];
        let second =
            [batch(two, 0, false, "a"), batch(two, 2, false, "lit"), decided(1, two, 1), decided(3, two, 3)];
        assert_eq!(commands(&[&first, &second]), ["a", "b", "split", "open"]);
        assert_eq!(commands(&[&second]), ["a", "lit?"]);
    }

    #[test]
    fn a_lane_counts_behind_a_gap_after_its_owners_restart_and_if_the_store_does_not_know_its_owner() {
        let (old, new, joined) = (incarnation(1, 1), incarnation(1, 2), incarnation(7, 1));
        let batches =
            [batch(old, 1, false, "old"), batch(new, 0, false, "new"), batch(joined, 0, false, "joined")];
        assert_eq!(commands(&[&batches, &[decided(3, new, 1)]]), ["old?", "new", "joined"]);
        assert_eq!(
            commands(&[&batches, &[decided(1, old, 1), decided(3, new, 1)]]),
            ["old", "new", "joined"]
        );
    }

    #[test]
    fn a_fresh_start_voids_only_its_own_disks_records() {
        let lane = incarnation(1, 1);
        let base = Base { disk: DiskId(1), generation: 0, votes: 0, retired: LogPoint::default() };
        let voided = [batch(lane, 1, false, "foreign"), encode(&Record::FreshBase(base))];
        assert_eq!(commands(&[&[batch(lane, 0, false, "ours")], &voided]), ["ours"]);
    }
}
