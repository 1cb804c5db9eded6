//! Turning a transaction into the writes that it makes now. This changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;

use super::{Allowance, Halt, Op, Txn};
use crate::format::Rules;
use crate::leases::Leases;
use crate::limits::{ALLOWANCE_PER_KEY, COMPARED_BYTES_FREE};
use crate::txn_trace::Step;
use crate::{Keys, ObjectPart, Outcome, Tie, View, Write, published_upload};

#[derive(Default)]
pub(crate) struct Plan {
    pub writes: Vec<Write>,
    pub steps: Vec<Step>,
    /// For each key of the first `indexed` writes, its last place in `writes`. Plain puts never ask, so it is filled on demand.
    written: BTreeMap<Bytes, usize>,
    indexed: usize,
}

/// `judge` is asked about each operation that is reached.
pub(crate) fn plan<V: View>(
    txn: &Txn,
    view: &mut V,
    leases: &Leases,
    mut allowance: Allowance,
    rules: Rules,
    judge: impl Fn(&Op) -> Option<Outcome>,
) -> Result<Plan, Halt<V::Error>> {
    let choices = txn.choose(view, &mut allowance)?.into_iter();
    let mut planner = Planner { view, leases, allowance, choices, rules, judge, plan: Plan::default() };
    planner.add(txn)?;
    Ok(planner.plan)
}

struct Planner<'a, V, J> {
    view: &'a mut V,
    leases: &'a Leases,
    allowance: Allowance,
    choices: std::vec::IntoIter<bool>,
    rules: Rules,
    judge: J,
    plan: Plan,
}

impl<V: View, J: Fn(&Op) -> Option<Outcome>> Planner<'_, V, J> {
    fn add(&mut self, txn: &Txn) -> Result<(), Halt<V::Error>> {
        let holds = self.choices.next().expect("each transaction that is reached has a choice");
        self.plan.steps.push(Step::Chose(holds));
        for op in txn.branch(holds) {
            match op {
                Op::Put { write, keeps_value: false, keeps_lease: false } => {
                    self.plan.writes.push(write.clone())
                }
                Op::Put { write, keeps_value, keeps_lease } => {
                    self.keep(write, *keeps_value, *keeps_lease)?
                }
                Op::Delete { keys, limit } => {
                    self.delete(keys, limit.map_or(usize::MAX, |it| it as usize))?
                }
                Op::Txn(nested) => self.add(nested)?,
                Op::Read { .. } => {}
            }
            if let Some(refusal) = (self.judge)(op) {
                return Err(Halt::Refused(refusal));
            }
        }
        Ok(())
    }

    fn keep(&mut self, write: &Write, keeps_value: bool, keeps_lease: bool) -> Result<(), Halt<V::Error>> {
        self.plan.index();
        let key = write.key.as_deref().unwrap_or_default();
        let (value, lease) = match self.plan.written.get(key).map(|place| &self.plan.writes[*place]) {
            Some(earlier) => (earlier.value.clone(), earlier.lease),
            None => match self.view.latest(key)? {
                Some(latest) if keeps_value => (Some(self.view.value(key, &latest)?), self.tie_of(key)),
                Some(_) => (write.value.clone(), self.tie_of(key)),
                None => (None, None),
            },
        };
        let value = value.ok_or(Halt::Refused(Outcome::KeyAbsent))?;
        self.allowance.spend(if keeps_value { value.len() as u64 } else { 0 })?;
        self.plan.writes.push(Write {
            key: write.key.clone(),
            value: if keeps_value { Some(value) } else { write.value.clone() },
            lease: if keeps_lease { lease } else { write.lease },
            origin: None,
        });
        Ok(())
    }

    fn tie_of(&self, key: &[u8]) -> Option<Tie> {
        self.leases.lease_of(key).map(Tie::from)
    }

    fn delete(&mut self, keys: &Keys, limit: usize) -> Result<(), Halt<V::Error>> {
        self.plan.index();
        let (plan, mut doomed) = (&mut self.plan, BTreeSet::new());
        let spares_objects = self.rules >= Rules::V0_4 && matches!(keys, Keys::Range(_));
        let spares_uploads = spares_objects && self.rules >= Rules::V0_5;
        let (mut manifests, mut cut) = (Manifests::default(), CutUpload::default());
        self.allowance.scan(self.view, keys, |allowance, view, key, _| {
            let is_spared = plan.written.contains_key(key)
                || spares_objects && manifests.needs(key, keys, plan, view, allowance)?
                || spares_uploads && cut.needs(key, keys, plan, view)?;
            doomed.extend((!is_spared).then(|| key.clone()));
            Ok(doomed.len() <= limit)
        })?;
        for part in keys.parts() {
            let end = part.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
            for (key, place) in plan.written.range::<[u8], _>((Bound::Included(&part.start[..]), end)) {
                if let Keys::Range(_) = keys {
                    self.allowance.spend(key.len() as u64 + ALLOWANCE_PER_KEY)?;
                }
                doomed.extend(plan.writes[*place].value.is_some().then(|| key.clone()));
            }
        }
        plan.steps.push(Step::Deleted { count: doomed.len().min(limit) as u32, more: doomed.len() > limit });
        plan.writes.extend(doomed.into_iter().take(limit).map(Write::delete));
        Ok(())
    }
}

/// The upload that each object has published, for those whose chunks a range delete has met.
#[derive(Default)]
struct Manifests(BTreeMap<Vec<u8>, Option<u64>>);

impl Manifests {
    /// Whether the key is a chunk of a manifest that stays, because it lies outside the `deleted` keys.
    fn needs<V: View>(
        &mut self,
        key: &[u8],
        deleted: &Keys,
        plan: &Plan,
        view: &mut V,
        allowance: &mut Allowance,
    ) -> Result<bool, Halt<V::Error>> {
        let Some(ObjectPart { object, upload }) = ObjectPart::of(key) else { return Ok(false) };
        if upload.is_none() || deleted.contains(object) {
            return Ok(false);
        }
        if !self.0.contains_key(object) {
            let value = match plan.written.get(object) {
                Some(place) => plan.writes[*place].value.clone(),
                None => view.latest(object)?.map(|latest| view.value(object, &latest)).transpose()?,
            };
            let value = value.unwrap_or_default();
            allowance.spend(value.len().saturating_sub(COMPARED_BYTES_FREE) as u64)?;
            self.0.insert(object.to_vec(), published_upload(&value));
        }
        Ok(self.0[object] == upload)
    }
}

/// The first chunk of the last upload in whose midst a range delete has begun, and whether that upload may yet be published.
#[derive(Default)]
struct CutUpload(Vec<u8>, bool);

impl CutUpload {
    /// A publication checks the marker and the first chunk, so the other chunks must stay while those do.
    fn needs<V: View>(
        &mut self,
        key: &[u8],
        deleted: &Keys,
        plan: &Plan,
        view: &mut V,
    ) -> Result<bool, V::Error> {
        let Some(ObjectPart { object, upload: Some(upload) }) = ObjectPart::of(key) else { return Ok(false) };
        let first = ObjectPart::first_chunk_of(object, upload);
        if deleted.contains(&first) {
            return Ok(false);
        }
        if self.0 != first {
            let mut exists = |key: &[u8]| match plan.written.get(key) {
                Some(place) => Ok(plan.writes[*place].value.is_some()),
                None => view.latest(key).map(|latest| latest.is_some()),
            };
            let is_under_way = exists(&first)? && exists(&ObjectPart::marker_of(object))?;
            *self = Self(first, is_under_way);
        }
        Ok(self.1)
    }
}

impl Plan {
    fn index(&mut self) {
        let unindexed = self.writes.iter().enumerate().skip(self.indexed);
        self.written.extend(unindexed.filter_map(|(place, write)| Some((write.key.clone()?, place))));
        self.indexed = self.writes.len();
    }
}
